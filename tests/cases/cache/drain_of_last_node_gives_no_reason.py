"""`pennon drain` of the only cache node that is not draining waits for a day, and does not say why.
With --control another node can take the table, and the command returns.
"""

import os
import subprocess

from support.harness import BINARY, FAST_STORE, IS_CONTROL, Cluster, finish, wait_until

with Cluster("--catalog-nodes", 1, "--cache-nodes", 2, *FAST_STORE) as cluster:
    cluster.connect().create_table("t", [{"id": 1}], primary_key="id")
    other_id, last_id = (str(node["id"]) for node in cluster.caches)
    if not IS_CONTROL:
        cluster.cli("drain", other_id).check_returncode()
    environment = os.environ | {"PENNON_URL": cluster.url, "PENNON_API_KEY": cluster.key}
    with open(f"{cluster.dir}/drain.log", "w") as log:
        drain = subprocess.Popen([BINARY, "drain", last_id], env=environment, stderr=log)
    cluster.children.append(drain)

    def count_reasons():
        return open(log.name).read().count("No other cache node")

    wait_until(lambda: count_reasons() or drain.poll() is not None, 30)
    cluster.cli("drain", other_id, "--undo").check_returncode()
    result = drain.wait(60), count_reasons()
expected = 0, int(not IS_CONTROL)
finish(result == expected, f"exit status and number of reasons {expected}", result)
