"""A PEM file that starts with a UTF-8 byte order mark is refused by nodes and clients.

`--control` rewrites the files without the mark.
"""

import codecs
import os
from pathlib import Path

import tomllib
from support.deployment import poll_until
from support.harness import FAST_STORE, IS_CONTROL, Cluster, finish

with Cluster(*FAST_STORE, "--tls", "--cache-nodes", 1, "--catalog-nodes", 1) as cluster:
    node = cluster.caches[0]
    cluster.kill(node)
    tls_config = tomllib.loads(Path(node["config_file"]).read_text())["tls"]
    for path in map(Path, set(tls_config.values())):
        path.write_bytes((b"" if IS_CONTROL else codecs.BOM_UTF8) + path.read_bytes())
    os.environ["PENNON_CA_FILE"] = cluster.ready["ca_file"]
    cluster.start(node, wait=False)
    poll_until(lambda: cluster.children[-1].poll() or cluster.cli("tables").returncode == 0)
    result = cluster.cli("tables")
finish(result.returncode == 0, "`pennon tables` succeeds", result.stderr)
