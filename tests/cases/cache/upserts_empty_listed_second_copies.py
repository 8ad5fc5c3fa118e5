# load: heavy
"""After a burst of upserts, second copies are listed but have lost their rows, and `pennon status`
counts on them. Two copies fill most of six nodes, two thirds of the rows are upserted, and one zone
is killed 10 s later. `--control` omits the upserts.
"""

import concurrent.futures
import time

import numpy as np
from support.harness import IS_CONTROL, finish
from support.placement import (
    Traffic,
    build_rows,
    cache_all_rows,
    connect_all,
    create_tables,
    get_uncached_table_counts,
    measure_store_reads,
    measure_zone_loss,
    start_cluster,
)

TABLE_COUNT, ROW_COUNT, UPSERTED_ROW_COUNT, BATCH_ROW_COUNT, ZONE = 60, 3000, 2000, 500, "zone-2"

with start_cluster(node_count=6, disk_mib=256, memory_mib=192) as cluster:
    tables = create_tables(connect_all(cluster), TABLE_COUNT, ROW_COUNT)
    cache_all_rows(cluster, tables, ROW_COUNT)
    assert not any(get_uncached_table_counts(cluster).values()), (
        "the set-up failed: a table has one copy"
    )

    def fetch_rows(generator):
        tables[generator.integers(TABLE_COUNT)].take(generator.integers(0, ROW_COUNT, 10).tolist())

    def upsert_rows(table):
        for ids in (
            np.random.default_rng(0)
            .permutation(ROW_COUNT)[:UPSERTED_ROW_COUNT]
            .reshape(-1, BATCH_ROW_COUNT)
        ):
            table.upsert(build_rows(ids))

    with Traffic(fetch_rows, rate=200, thread_count=4):
        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            list(pool.map(upsert_rows, [] if IS_CONTROL else tables))
        time.sleep(10)
    earlier_mib = measure_store_reads(cluster, tables, ROW_COUNT)
    uncached_count, cached_count, read_mib = measure_zone_loss(cluster, ZONE, tables, ROW_COUNT)

finish(
    read_mib <= 5,
    f"without {ZONE}, the tables that are listed in another zone read at most 5 MiB from the store",
    f"status counted {uncached_count} uncached tables; the other {cached_count} read {read_mib} MiB, and all read {earlier_mib} MiB before the loss",
)
