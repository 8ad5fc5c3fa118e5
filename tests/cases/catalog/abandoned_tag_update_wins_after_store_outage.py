"""During a store outage, a client's `tags/update` times out, and the client closes the connection.
It then moves the tag to a newer version, which is acknowledged once the store is back. The
abandoned update is applied after that one, so the tag names the older version.

C1 (the newer version loses its tag), as in `late_tag_update_moves_tag_back`. The leader runs each
command detached (`EXECUTE` in leader.rs), and the commands that wait for the ownership lease
(`run_under_lease`) resume in any order.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import requests
from support.harness import IS_CONTROL, finish
from support.network import start_cluster

OWNERSHIP_LEASE_S = 8
TAGS = [f"tag-{index}" for index in range(16)]


def move_tag(tag):
    with contextlib.suppress(requests.Timeout):
        cluster.api.send("t/tags/update", {"tag": tag, "version": 2}, timeout_s=0.5)
    cluster.api.send("t/tags/update", {"tag": tag, "version": 3})


with start_cluster() as cluster, ThreadPoolExecutor(len(TAGS)) as executor:
    table = cluster.api.connect().create_table("t", [{"id": 0}])
    for index in range(2):
        table.append([{"id": index}])
    for tag in TAGS:
        cluster.api.post("t/tags/create", {"tag": tag, "version": 1})
    if not IS_CONTROL:
        cluster.cut(cluster.voters, [cluster.store])
        time.sleep(OWNERSHIP_LEASE_S + 1)
    results = executor.map(move_tag, TAGS)
    time.sleep(0.8)
    cluster.heal()
    list(results)
    time.sleep(1)
    versions = [entry["version"] for entry in cluster.api.post("t/tags/list")["tags"].values()]
    finish(set(versions) == {3}, "every tag names version 3", versions)
