"""Every node restarts, and two of three voters have lost their disks. A cache node that refuses
connections until it has joined relays neither `status` nor `force-admit`, so the catalog never returns.

With --control the cache node keeps running.
"""

import requests
from support.deployment import Deployment, poll_until
from support.harness import IS_CONTROL, finish


def has_both_answers():
    return "corrupt or empty disks" in cluster.read_log(survivor)


with Deployment(3, 1, latency_ms=(1, 3)) as cluster:
    cluster.connect().create_table("t", [{"id": 1}], primary_key="id")
    cluster.require_command("archive")
    survivor = cluster.get_leader()
    nodes = cluster.voters + ([] if IS_CONTROL else cluster.caches)
    cluster.stop(*nodes)
    cluster.wipe(*(voter for voter in cluster.voters if voter is not survivor))
    cluster.start(*nodes)
    assert poll_until(has_both_answers), cluster.read_log(survivor)
    # It opens its disk before it listens. It cannot join yet, so with the bug this wait times out.
    poll_until(lambda: requests.get(f"{cluster.caches[0].url}/health", timeout=2).ok)
    for voter in cluster.voters:
        status, output = cluster.run_command(
            "membership", "force-admit", voter.id, "--accept-data-loss"
        )
        if status != 0:
            finish(False, "a forced admission", output)
    cluster.require_ready()
    keys = cluster.connect().open_table("t").get(keys=[1])["id"].to_pylist()
finish(keys == [1], [1], keys)
