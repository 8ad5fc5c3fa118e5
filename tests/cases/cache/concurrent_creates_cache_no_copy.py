# load: heavy
"""Tables that are created from 300 threads at once end in no cache, although the caches are half empty:
both replicas refuse the fill, and the creating node keeps no copy. `--control` uses 2 threads.
"""

import concurrent.futures
import time

from support.harness import IS_CONTROL, MIB, finish
from support.placement import (
    ROW_BYTES,
    build_rows,
    connect_all,
    get_uncached_table_counts,
    measure_store_reads,
    start_cluster,
    sum_metric,
    wait_until_copies_stop,
)

TABLE_COUNT, ROW_COUNT, THREAD_COUNT = 300, 500, 2 if IS_CONTROL else 300

with start_cluster(node_count=6, disk_mib=384, memory_mib=256) as cluster:
    database, rows = connect_all(cluster), build_rows(range(ROW_COUNT))
    with concurrent.futures.ThreadPoolExecutor(THREAD_COUNT) as pool:
        tables = list(
            pool.map(
                lambda index: database.create_table(f"table{index:04}", rows), range(TABLE_COUNT)
            )
        )
    time.sleep(6)
    wait_until_copies_stop(cluster)
    failed_count, uncached_counts = (
        sum_metric(cluster.caches, "failed_fills_total"),
        get_uncached_table_counts(cluster),
    )
    read_mib = measure_store_reads(cluster, tables, ROW_COUNT)

finish(
    read_mib <= 2,
    "12 s after the creates, fetches of all tables read at most 2 MiB from the store",
    f"they read {read_mib} of {TABLE_COUNT * ROW_COUNT * ROW_BYTES // MIB} MiB, after {failed_count:.0f} failed fills; "
    f"status counted {sum(uncached_counts.values())} uncached tables",
)
