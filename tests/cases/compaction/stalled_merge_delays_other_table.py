"""The store does not answer reads of one table's data files. That table's cold merge takes the node's whole
allowance for cold merges, and must not keep it from another table for `store.retry_timeout_ms`, here 120 s.

Promise: A12. With --control the store answers.
"""

import os
import threading

import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    finish,
    get_location,
    restart_cache_nodes,
    wait_until,
)
from support.store_proxies import ProxiedCluster

FRAGMENT_COUNT = 300
OPTIONS = ["--memory-bytes=128MiB", "--disk-bytes=0", "--cache-set=store.retry_timeout_ms=120000"]
rows = pa.table({"payload": [os.urandom(4000) for _ in range(FRAGMENT_COUNT)]})
read_event = threading.Event()


def drop_data_reads(handler):
    if handler.command != "GET" or stalled_prefix not in handler.path:
        return False
    read_event.set()
    handler.close_connection = not IS_CONTROL
    return handler.close_connection


with ProxiedCluster(*SMALL_CLUSTER, *OPTIONS) as cluster:
    os.environ["AWS_ENDPOINT_URL"] = cluster.ready["store"]["endpoint"]
    stalled_table, other_table = (cluster.connect().create_table(it, rows[:1]) for it in "ab")
    stalled_prefix = f"{get_location(cluster, 'a')}/data/"
    with other_table.pause_compaction():
        with stalled_table.pause_compaction():
            for table in (stalled_table, other_table):
                table.snapshot().to_lance().insert(rows, max_rows_per_file=1)
            restart_cache_nodes(cluster)
            cluster.proxy.intercept_request = drop_data_reads
        assert wait_until(
            lambda: cluster.metric(cluster.caches[0], "pennon_compaction_store_reads_total"), 60
        )
        assert read_event.wait(60)
    has_merged = wait_until(lambda: other_table.describe().fragment_count < FRAGMENT_COUNT, 20)
finish(has_merged, "the other table merges", {"has_merged": has_merged})
