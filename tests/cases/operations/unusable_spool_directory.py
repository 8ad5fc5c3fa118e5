"""A node that cannot create files in data_dir is ready, logs nothing, and refuses every REST write
over 64 KiB. A full disk has the same effect.
"""

import os

import pyarrow as pa
from support.harness import FAST_STORE, Cluster, exit_case

rows = pa.table({"v": [os.urandom(50_000) for _ in range(2)]})
with Cluster("--cache-nodes", 1, "--catalog-nodes", 1, *FAST_STORE) as cluster:
    node = cluster.caches[0]
    cluster.connect().create_table("t", rows.schema)
    cluster.kill(node)
    # A path below a regular file is unwritable for every user, root included.
    process = cluster.start(node, "--data-dir", f"{node['config_file']}/data")
    status = None if process.poll() else cluster.post("/v1/table/t/insert", rows).status_code
    is_reported = (
        "temporary file" in cluster.log(node) + cluster.cli("status").stdout if status else True
    )
print(
    f"expected an exit at start-up, a reported failure or status 200 for 100 KB; got status {status}, in the log or in `pennon status`: {is_reported}"
)
exit_case(has_failed=not (status == 200 or is_reported))
