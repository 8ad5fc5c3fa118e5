"""One pylance scan of a table of 2.5 times the cache evicts another table's whole working set,
which takes a third of the cache. With --control there is no scan.
"""

from support.harness import FAST_STORE, IS_CONTROL, MIB, Cluster, finish
from support.vectors import create_vector_table, get_store_read_bytes, take_random_rows

HOT_ROW_COUNT, SCANNED_ROW_COUNT = 20_000, 150_000
SCAN_COUNT = 0 if IS_CONTROL else 1

with Cluster(
    "--catalog-nodes", 1, "--cache-nodes", 1, "--memory-bytes", "320MiB", *FAST_STORE
) as cluster:
    database = cluster.connect()
    hot_table = create_vector_table(database, "hot", HOT_ROW_COUNT)
    scanned_table = create_vector_table(database, "scanned", SCANNED_ROW_COUNT)
    cluster.kill(cluster.caches[0])
    cluster.start(cluster.caches[0])
    take_random_rows(hot_table, HOT_ROW_COUNT, 2000)
    hot_mib = get_store_read_bytes(cluster) // MIB
    for _ in range(SCAN_COUNT):
        assert (
            sum(batch.num_rows for batch in scanned_table.snapshot().to_lance().to_batches())
            == SCANNED_ROW_COUNT
        )
    capacity_mib = cluster.metric(cluster.caches[0], "pennon_cache_memory_capacity_bytes") // MIB
    initial_bytes = get_store_read_bytes(cluster)
    take_random_rows(hot_table, HOT_ROW_COUNT, 500)
    reloaded_mib = (get_store_read_bytes(cluster) - initial_bytes) // MIB
finish(
    reloaded_mib <= hot_mib / 10,
    f"the working set of {hot_mib} MiB stays in a cache of {capacity_mib:.0f} MiB",
    f"{reloaded_mib} MiB was read from the store again",
)
