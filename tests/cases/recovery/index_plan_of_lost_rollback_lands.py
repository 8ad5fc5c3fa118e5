"""A Lance client updates an indexed column in place, and then rolls the table back with `dataset.restore()`.
An `OptimizeIndices` plan is made, and `pennon restore` loses the rollback. The plan runs afterwards and lands,
and filters miss the updated row.

Promises: B2, R3. Cause: the plan holds the index's coverage at the lost version, and its commit
does not show that. With --control the rollback is left out.
"""

from lance.optimize import OptimizeIndices
from support.harness import IS_CONTROL, attempt, finish, format_result
from support.restored_indexes import IndexedTable, restore_catalog, start_cluster


def run_plan(dataset):
    results = [task.execute(dataset) for task in plan.tasks]
    OptimizeIndices.commit(dataset, [merge.execute(dataset, results) for merge in plan.merges])


with start_cluster() as cluster:
    table = IndexedTable(cluster, "t", "BTREE")
    version = table.open_dataset().version
    table.update_columns()
    cluster.require_command("archive")
    if IS_CONTROL:
        table.open_dataset().delete("id = 6")
    else:
        table.open_dataset().checkout_version(version).restore()
    plan = OptimizeIndices.plan(table.open_dataset(), {"num_indices_to_merge": 1})
    restore_catalog(cluster)
    table.open_dataset().delete("id = 5")
    print(format_result(attempt(lambda: run_plan(table.open_dataset()))[0]))
    assert table.open_dataset().head(1)["owner"].to_pylist() == ["o1000"]
    keys = table.search_updated_values()
finish(keys == [0], [0], keys)
