"""On a full cache, a prefetch of a third of the capacity reports that its whole plan is cached, and
the scan that follows reads most of the plan from the store again. With --control the cache is empty
before.
"""

import time

from support.harness import FAST_STORE, IS_CONTROL, MIB, Cluster, attempt, finish
from support.vectors import create_vector_table, get_store_read_bytes, take_random_rows

import pennon

OTHER_ROW_COUNT, PLAN_ROW_COUNT = 70_000, 20_000

with Cluster(
    "--catalog-nodes", 1, "--cache-nodes", 1, "--memory-bytes", "320MiB", *FAST_STORE
) as cluster:
    database = cluster.connect()
    other_table = create_vector_table(database, "other", OTHER_ROW_COUNT)
    table = create_vector_table(database, "t", PLAN_ROW_COUNT)
    cluster.kill(cluster.caches[0])
    cluster.start(cluster.caches[0])
    if not IS_CONTROL:
        take_random_rows(other_table, OTHER_ROW_COUNT, 1000)
    time.sleep(5)
    snapshot = table.snapshot()
    report, _ = attempt(lambda: snapshot.prefetch(columns=["vector"]))
    if (
        isinstance(report, pennon.PennonError)
        or not report.is_complete
        or report.cached_bytes < report.total_bytes
    ):
        finish(
            not IS_CONTROL, "a cached plan, or a report that it is not cached", repr(report)[:200]
        )
    initial_bytes = get_store_read_bytes(cluster)
    snapshot.to_lance().to_table(columns=["vector"])
    read_bytes = get_store_read_bytes(cluster) - initial_bytes
finish(
    read_bytes <= report.total_bytes / 10,
    f"a scan of the {report.cached_bytes // MIB} MiB reported as cached reads almost nothing from the store",
    f"{read_bytes // MIB} MiB",
)
