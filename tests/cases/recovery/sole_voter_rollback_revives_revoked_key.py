"""A rolled-back sole voter that starts during a pause of the store accepts a key whose revocation is archived.

Trigger: the store is paused for 8 s at the start, and the cache nodes have not joined.
Broken promise and cause: as in `placement_changes_hide_sole_voter_rollback`.
`--control` does not pause the store.
"""

import os
import signal
import time

from support.deployment import Deployment, poll_until
from support.harness import IS_CONTROL, attempt, finish

with Deployment(1, 2, latency_ms=(1, 3)) as cluster:
    os.environ["AWS_ENDPOINT_URL"] = cluster.store["endpoint"]
    [voter], database = cluster.voters, cluster.connect()
    for index in range(20):
        database.create_table(f"t{index}", [{"id": 1}], primary_key="id")
    key = cluster.post("api-keys", {"name": "k", "namespace": [], "permission": "write"}).json()[
        "api_key"
    ]
    cluster.require_command("archive")
    cluster.back_up_disk(voter)
    cluster.require_command("keys", "revoke", "k")
    cluster.require_command("archive")
    cluster.stop(voter, *cluster.caches)
    cluster.roll_back_disk(voter)
    if not IS_CONTROL:
        cluster.simulator.process.send_signal(signal.SIGSTOP)
    cluster.start(voter, cluster.caches[0])
    time.sleep(float(os.environ.get("PAUSE_S", 8)))
    cluster.simulator.process.send_signal(signal.SIGCONT)
    cluster.start(cluster.caches[1])
    if poll_until(voter.process.poll, 5):
        line = cluster.read_log(voter).splitlines()[-1]
        finish("archive" in line, "the voter exits", line)
    cluster.require_ready()
    result, _ = attempt(lambda: cluster.connect(key).open_table("t0").append([{"id": 2}]))
finish(False, "the voter exits", f"it runs, and an append with the revoked key gets {result!r}")
