"""After `pennon restore`, a Lance client updates an indexed column in place, and no fragment is added. A new
`optimize_indices` that merges the index is refused, because a plan of a lost version sends the same commit.
With --control the restore is left out.
"""

from support.harness import IS_CONTROL, attempt, finish
from support.restored_indexes import IndexedTable, restore_catalog, start_cluster

with start_cluster() as cluster:
    table = IndexedTable(cluster, "t", "BTREE")
    cluster.require_command("archive")
    if not IS_CONTROL:
        restore_catalog(cluster)
    table.update_columns()
    result = attempt(table.optimize_index)[0]
    assert table.search_updated_values() == [0]
finish(result is None, "the optimization lands", str(result)[-500:])
