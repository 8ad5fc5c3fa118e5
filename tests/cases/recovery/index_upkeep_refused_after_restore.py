"""Regression of 7cd3a79. Any time after `pennon restore`, with no plan from before it:
1. LanceDB's `merge_insert` of some columns makes each `table.optimize()` fail until a fragment is added.
   The error names `optimize_indices(num_indices_to_merge=0)`, which LanceDB's table lacks.
2. pylance adds a column and repacks. `optimize_indices()` is then refused because "a column of index ... was
   updated", although no value has changed.

Promise: L2. Cause: a check of index plans took any client's file from after the restore as an update that
a lost plan could have missed, also the file of a verified repack. With --control the restore is left out.
"""

import lancedb
from support.harness import IS_CONTROL, attempt, finish
from support.restored_indexes import IndexedTable, build_rows, restore_catalog, start_cluster


def connect_lancedb():
    properties = {"uri": cluster.caches[0].url, "header.x-api-key": cluster.key}
    return lancedb.connect_namespace("rest", properties)


with start_cluster() as cluster:
    connect_lancedb().create_table("merged", build_rows(range(100))).create_scalar_index("owner")
    table = IndexedTable(cluster, "repacked", "BTREE")
    cluster.require_command("archive")
    if not IS_CONTROL:
        restore_catalog(cluster)
    merged_table = connect_lancedb().open_table("merged")
    rows = build_rows([0], 1000).select(["id", "owner"])
    merged_table.create_scalar_index("id")
    merged_table.merge_insert("id").when_matched_update_all().execute(rows)
    results = {f"LanceDB {index}": attempt(merged_table.optimize)[0] for index in range(2)}
    table.open_dataset().add_columns({"extra": "id + 1"})
    table.open_dataset().optimize.compact_files(
        scope="repack_columns", max_data_files_per_fragment=1
    )
    results["repack"] = attempt(table.open_dataset().optimize.optimize_indices)[0]
errors = {name: str(it)[-450:] for name, it in results.items() if isinstance(it, BaseException)}
finish(not errors, "each optimization lands", errors)
