"""A transaction that changes columns is prepared at a version that `pennon restore` loses, and committed
through a new handle. It is acknowledged, and puts the lost fragment in place of the rows that were
appended AFTER the restore. The docs and the journal name only whole-fragment removals as unrecognized.
These three name files, and the Update and the Merge keep files that the table's fragment never had.

Promises: B1, B5, L5 ("whose files are not those that it read"), docs/catalog.md (Restore).
Cause: translate/permissions.rs fills `read_fragments` for neither an Update with `fields_modified` nor a
Merge, and `allow_new_fragments` allows all their files as new. A DataReplacement names only new files.
--control archives the version, so that it is not lost.
"""

import lance
import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish


def build_rows(keys):
    return pa.table({"id": keys, "text": ["a"] * len(keys), "count": [0] * len(keys)})


def prepare_update(dataset):
    update = dataset.merge_insert("id").when_matched_update_all().write_mode("rewrite_columns")
    return update.execute_uncommitted(pa.table({"id": [10], "count": [1]}))[0]


def prepare_merge(dataset):
    results = [fragment.merge_columns({"extra": "id * 2"}) for fragment in dataset.get_fragments()]
    operation = lance.LanceOperation.Merge([result[0] for result in results], results[0][1])
    return lance.Transaction(dataset.version, operation)


def prepare_replacement(dataset):
    (fragment,) = lance.fragment.write_fragments(build_rows([10, 11]), dataset)
    group = lance.LanceOperation.DataReplacementGroup(
        dataset.get_fragments()[-1].fragment_id, fragment.files[0]
    )
    return lance.Transaction(dataset.version, lance.LanceOperation.DataReplacement([group]))


CASES = {
    "update": (prepare_update, "id"),
    "merge": (prepare_merge, None),
    "replacement": (prepare_replacement, "id"),
}
with Deployment(
    voter_count=1, cache_count=1, latency_ms=(0, 0), catalog={"archive_interval_ms": 600_000}
) as cluster:
    database, transactions, missing_keys = cluster.connect(), {}, {}
    for name, (_, primary_key) in CASES.items():
        database.create_table(name, build_rows([0]).schema, primary_key)
        database.open_table(name).snapshot().to_lance().insert(build_rows([0]))
    cluster.require_command("archive")
    for name, (prepare, _) in CASES.items():
        dataset = database.open_table(name).snapshot().to_lance()
        dataset.insert(build_rows([10, 11]))
        transactions[name] = prepare(dataset)
    if IS_CONTROL:
        cluster.require_command("archive")
    cluster.recreate_cluster()
    cluster.require_command("restore")
    for name, transaction in transactions.items():
        table = cluster.connect().open_table(name)
        table.append(build_rows([20, 21]))
        result = attempt(lambda: table.commit(transaction))[0]
        keys = table.snapshot().to_lance().to_table()["id"].to_pylist()
        print(f"{name}: {str(result)[:80]}; the table has {keys}")
        missing_keys[name] = sorted({20, 21} - set(keys))
finish(not any(missing_keys.values()), "keys 20 and 21 are live", f"missing: {missing_keys}")
