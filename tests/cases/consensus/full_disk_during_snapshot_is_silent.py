"""A voter gets an empty disk with room for 4 MiB a file, less than the leader's snapshot. It must
exit with the error, but runs on and reports only `its log is behind`, and the leader sends the
snapshot again without end. `--control` leaves out the limit.
"""

import os
import time

from support.harness import FAST_STORE, IS_CONTROL, Cluster, finish

with Cluster(*FAST_STORE) as cluster:
    table = cluster.connect().create_table("t", [{"id": "first"}], primary_key="id")
    for _ in range(60):  # Enough log for a snapshot on every voter.
        table.delete(keys=[os.urandom(500).hex() for _ in range(1000)])
    time.sleep(2)
    voter = next(
        node for node in cluster.catalogs if not cluster.metric(node, "pennon_catalog_is_leader")
    )
    cluster.kill(voter)
    for name in os.listdir(voter["data_dir"]):
        if not name.endswith((".toml", ".log")):
            os.remove(f"{voter['data_dir']}/{name}")
    limit = "unlimited" if IS_CONTROL else "4096"
    process = cluster.start(
        voter,
        wait=False,
        prefix=["bash", "-c", f"trap '' XFSZ; ulimit -f {limit}; exec \"$@\"", "-"],
    )
    time.sleep(20)
    has_exited = process.poll() is not None
    is_admitted = not has_exited and cluster.metric(voter, "pennon_raft_admitted") == 1
    status = cluster.cli("status").stdout
    is_cause_reported = "too large" in status + "".join(map(cluster.log, cluster.catalogs))
    last_line = cluster.log(voter).splitlines()[-1]

finish(
    is_admitted or has_exited,
    "the voter is admitted, or exits with the write error",
    f"after 20 s: exited {has_exited}, admitted {is_admitted}, cause in a log or status {is_cause_reported}; {last_line}",
)
