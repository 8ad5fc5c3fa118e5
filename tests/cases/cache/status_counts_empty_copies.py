"""All cache nodes restart without a disk tier. `pennon status` counts no uncached table, although every
fetch would read the store. `--control` omits the restart.
"""

from support.harness import IS_CONTROL, empty_caches, finish, wait_until
from support.placement import (
    connect_all,
    create_tables,
    get_uncached_table_counts,
    measure_store_reads,
    start_cluster,
)

TABLE_COUNT, ROW_COUNT = 6, 1000


def wait_for_count(expected_count):
    return wait_until(
        lambda: set(get_uncached_table_counts(cluster).values()) == {expected_count}, 40
    )


with start_cluster(node_count=3, disk_mib=0) as cluster:
    tables = create_tables(connect_all(cluster), TABLE_COUNT, ROW_COUNT)
    assert wait_for_count(0), "the set-up failed: a new table is uncached"
    if not IS_CONTROL:
        empty_caches(cluster)
    counts_empty_copies = IS_CONTROL or wait_for_count(TABLE_COUNT)
    measure_store_reads(cluster, tables, ROW_COUNT, step=1)
    result = (counts_empty_copies, wait_for_count(0))
finish(all(result), "each table counts as uncached, until its rows have been fetched", result)
