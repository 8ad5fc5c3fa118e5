"""The clock of one host, with one of 3 voters and one of 3 cache nodes, jumps 30 days ahead, and
its voter becomes the leader. Catalog time jumps for good: retained versions and dropped tables are
deleted, and no write lands, also once the clock is corrected. With `--control` the host has only
the voter.
"""

import random
import signal
import time

import pyarrow as pa
from support.fault_cluster import start_fault_cluster
from support.harness import IS_CONTROL, finish


def try_call(call):
    try:
        return call()
    except Exception as error:
        return f"{type(error).__name__}: {str(error)[:150]}"


with start_fault_cluster() as cluster:
    database = cluster.api.connect()
    table = database.create_table("t", [{"id": 1, "value": 0}], primary_key="id")
    versions = [table.upsert([{"id": 1, "value": value}]).version for value in range(1, 5)]
    database.create_table("dropped", [{"id": 1, "value": 0}], primary_key="id")
    object_keys = set(
        cluster.api.list_objects("tables/") + cluster.api.list_objects("_pennon/shared/")
    )
    database.drop_table("dropped")
    for failover_count in range(1, 26):
        leader = cluster.get_leader()
        follower = random.choice([voter for voter in cluster.voters if voter is not leader])
        host = [follower] if IS_CONTROL else [follower, cluster.caches[failover_count % 3]]
        cluster.set_clock_offset(host, 30 * 86400)
        cluster.cut(
            [follower], [node for node in cluster.caches if node not in host], 3
        )  # 3 ms to other hosts.
        cluster.send_signal(signal.SIGSTOP, leader)
        time.sleep(2.5)
        cluster.set_clock_offset(host, 0)
        cluster.heal()
        cluster.send_signal(signal.SIGCONT, leader)
        time.sleep(1)
        cluster.wait_until_ready()
        retained_versions = sorted(info.version for info in table.list_versions())
        if not set(versions) <= set(retained_versions):
            break
    time.sleep(40)  # One archive interval and one cleanup interval.
    deleted_count = len(object_keys - set(cluster.api.list_objects("")))
    cluster.kill(*cluster.voters, *cluster.caches)
    cluster.start(*cluster.voters, *cluster.caches)
    cluster.wait_until_ready()
    database = cluster.api.connect(write_timeout_s=5)
    table = database.open_table("t")
    results = {
        "read of version 2": try_call(
            lambda: table.snapshot(2).get([1])["value"].to_pylist() == [1]
        ),
        "undrop": try_call(lambda: [database.undrop_table("dropped")] != []),
        "native write": try_call(lambda: table.upsert([{"id": 1, "value": 9}]).version > 0),
        "REST write": try_call(
            lambda: cluster.api.send("t/insert", pa.table({"id": [2], "value": [2]})).ok
        ),
    }

finish(
    all(result is True for result in results.values()),
    "with a retention of 7 days, every call succeeds",
    f"after {failover_count} failovers, with all clocks correct and every node restarted: {deleted_count} of {len(object_keys)} objects deleted, versions {retained_versions}, {results}",
)
