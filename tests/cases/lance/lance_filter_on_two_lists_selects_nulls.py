# expected-failure: strict
"""pylance's planner merges `NOT (z IN (..)) OR NOT (z IN (..))` with disjoint lists into a constant, so
a scan through `to_lance()` also returns the rows whose `z` is null. In the control the lists overlap.
"""

from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, call_route, finish

CONDITION = f"NOT (z IN (1, 2)) OR NOT (z IN ({2 if IS_CONTROL else 3}, 4))"

with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("t", [{"z": 1}, {"z": 5}, {"z": None}])
    assert call_route(cluster, "count_rows", {"predicate": CONDITION}) == 2
    row_count = table.snapshot().to_lance().count_rows(CONDITION)
finish(row_count == 2, "2 rows", f"{row_count} rows")
