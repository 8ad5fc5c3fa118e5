# load: heavy
"""One Lance scan of each table evicts second copies for good, and `pennon status` still counts them.
Two copies fill most of six nodes, and one zone is killed 30 s after the scans, which `--control` omits.
"""

import concurrent.futures
import time

from support.harness import IS_CONTROL, finish
from support.placement import (
    cache_all_rows,
    connect_all,
    create_tables,
    get_uncached_table_counts,
    measure_zone_loss,
    start_cluster,
)

TABLE_COUNT, ROW_COUNT, ZONE = 60, 3000, "zone-2"

with start_cluster(node_count=6, disk_mib=256, memory_mib=192) as cluster:
    tables = create_tables(connect_all(cluster), TABLE_COUNT, ROW_COUNT)
    cache_all_rows(cluster, tables, ROW_COUNT)
    assert not any(get_uncached_table_counts(cluster).values()), (
        "the set-up failed: a table has one copy"
    )
    with concurrent.futures.ThreadPoolExecutor(4) as pool:

        def count_rows(table):
            return sum(batch.num_rows for batch in table.snapshot().to_lance().to_batches())

        assert set(pool.map(count_rows, [] if IS_CONTROL else tables)) <= {ROW_COUNT}
    time.sleep(30)
    uncached_count, cached_count, read_mib = measure_zone_loss(cluster, ZONE, tables, ROW_COUNT)

finish(
    read_mib <= 5,
    f"without {ZONE}, the tables that are listed in another zone read at most 5 MiB from the store",
    f"status counted {uncached_count} uncached tables; the other {cached_count} read {read_mib} MiB",
)
