"""The tasks of an `OptimizeIndices` plan run at a version that `pennon restore` loses, which deleted a row. The
plan's merge and commit run after the restore, and land. The row is live again, but the BTREE or vector index
covers its fragment without it, so filters and searches miss it, also after later optimizations.
A lost native upsert or a lost update of the column has the same effect.

Promises: B2, R3. Cause: the merge copies the tasks' files from before the restore into a new segment, so no
listed file is old.
With --control the version is archived, so that it is not lost.
"""

from lance.optimize import OptimizeIndices
from support.harness import IS_CONTROL, attempt, finish, format_result
from support.restored_indexes import IndexedTable, build_rows, restore_catalog, start_cluster

QUERIES = {
    "BTREE": {"filter": "owner = 'o150'"},
    "IVF_FLAT": {"nearest": {"column": "vector", "q": [150.0] * 4, "k": 1}},
}


def commit_results(dataset, plan, results):
    OptimizeIndices.commit(dataset, [merge.execute(dataset, results) for merge in plan.merges])


with start_cluster() as cluster:
    tables = [IndexedTable(cluster, index_type, index_type) for index_type in QUERIES]
    for table in tables:
        table.open_dataset().insert(build_rows(range(101, 200)))
        table.open_dataset().insert(build_rows(range(200, 300)))
    cluster.require_command("archive")
    jobs = {}
    for table in tables:
        cluster.connect().open_table(table.name).delete(keys=[150])
        dataset = table.open_dataset()
        plan = OptimizeIndices.plan(dataset, {"max_rows_per_task": 100})
        jobs[table] = plan, [task.execute(dataset) for task in plan.tasks]
    if IS_CONTROL:
        cluster.require_command("archive")
    restore_catalog(cluster)
    wrong_names = []
    for table, job in jobs.items():
        cluster.connect().open_table(table.name).append(build_rows([300]))
        print(format_result(attempt(lambda: commit_results(table.open_dataset(), *job))[0]))
        dataset = table.open_dataset()
        is_live = 150 in dataset.to_table()["id"].to_pylist()
        is_found = 150 in dataset.to_table(**QUERIES[table.index_type])["id"].to_pylist()
        if is_live != is_found:
            wrong_names.append(table.name)
finish(
    not wrong_names, "each index agrees with a scan", f"indexes that miss row 150: {wrong_names}"
)
