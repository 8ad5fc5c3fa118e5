"""As index_plan_answers_wrongly_after_restore, for vector, text and bitmap indexes, and for plans that are split
into tasks. Index builds that begin after the restore must land.
With --control the version of the plans is archived, so that it is not lost.
"""

from lance.optimize import OptimizeIndices
from support.harness import IS_CONTROL, attempt, finish, format_result
from support.restored_indexes import IndexedTable, build_rows, restore_catalog, start_cluster


def run_plan(dataset, plan):
    results = [task.execute(dataset) for task in plan.tasks]
    OptimizeIndices.commit(dataset, [merge.execute(dataset, results) for merge in plan.merges])


with start_cluster() as cluster:
    options_by_table = {
        IndexedTable(cluster, f"{index_type}_{len(options)}", index_type): options
        for index_type in ["IVF_FLAT", "INVERTED", "BITMAP"]
        for options in [{}, {"max_rows_per_task": 10}]
    }
    unchanged_table = IndexedTable(cluster, "unchanged", "BTREE")
    cluster.require_command("archive")
    plans = {}
    for table, options in options_by_table.items():
        table.open_dataset().delete("id = 5")
        plans[table] = OptimizeIndices.plan(
            table.open_dataset(), {"num_indices_to_merge": 1, **options}
        )
    if IS_CONTROL:
        cluster.require_command("archive")
    restore_catalog(cluster)
    wrong_names = []
    for table, plan in plans.items():
        table.update_columns()
        print(format_result(attempt(lambda: run_plan(table.open_dataset(), plan))[0]))
        if table.search_updated_values() != [0]:
            wrong_names.append(table.name)
            continue
        if options_by_table[table]:
            table.optimize_index(merge_count=0)
        elif table.index_type == "IVF_FLAT":
            table.build_index()
        else:
            table.open_dataset().insert(build_rows([101]))
        for _ in range(2):
            table.optimize_index()
            assert (table.search_updated_values(), table.count_unindexed_rows()) == ([0], 0)
            table.update_columns()
    unchanged_table.optimize_index()
    assert unchanged_table.count_unindexed_rows() == 0
finish(not wrong_names, "each index finds the updated row", f"wrong answers: {wrong_names}")
