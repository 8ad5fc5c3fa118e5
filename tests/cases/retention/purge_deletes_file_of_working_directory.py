"""A cache node has no disk tier and no `data_dir`. A purge removes the file that an earlier disk tier
may have left, and so deletes an unrelated file named `pages` in the node's working directory.

With --control the node has a `data_dir`.
"""

import os
from pathlib import Path

from support.deployment import Deployment
from support.harness import IS_CONTROL, finish

cluster = Deployment(1, 1, latency_ms=(1, 3))
if not IS_CONTROL:
    del cluster.caches[0].config["data_dir"]
os.chdir(cluster.directory)
Path("pages").write_text("an operator's file")
with cluster:
    cluster.connect().create_table("t", [{"id": 1}]).purge()
    is_kept = Path("pages").exists()
finish(is_kept, "the file is kept", "it is kept" if is_kept else "it is deleted")
