"""A pylance 14 handle is older than another client's edit, whose version has expired. Its edits that
write no deletion file succeed: a `merge_insert` of one column and an `update` of a whole fragment
revert that edit, and a `delete` removes a row that no longer matches. A handle of the latest version
must still make those edits, also after `versions()`. With --control no version expires.
"""

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, wait_until
from support.lance_clients import build_table_options, open_dataset, rerun_with_pylance

rerun_with_pylance("14.0.3")
RETENTION_S = 3600 if IS_CONTROL else 2


def set_count(dataset, key, count):
    rows = pa.table({"id": [key], "count": [count]})
    dataset.merge_insert("id").when_matched_update_all().write_mode("rewrite_columns").execute(rows)


OPERATIONS = {
    "merge_insert": lambda dataset: set_count(dataset, 2, 20),
    "update": lambda dataset: dataset.update({"text": "'new'"}, "id < 3"),
    "delete": lambda dataset: dataset.delete("count = 0 AND id < 3"),
}


def read_counts(name):
    rows = open_dataset(cluster, name).to_table().to_pylist()
    return {row["id"]: row["count"] for row in rows}


with Cluster(*SMALL_CLUSTER, "--catalog-set", f"default_retention_s={RETENTION_S}") as cluster:
    stale_datasets, results = {}, {}
    for name in OPERATIONS:
        rows = pa.table({"id": [1, 2], "count": [0, 0], "text": ["a", "b"]})
        lance.write_dataset(rows, **build_table_options(cluster, name))
        stale_datasets[name] = open_dataset(cluster, name)
        stale_datasets[name].tags.create("first", 1)
        set_count(open_dataset(cluster, name), 1, 10)
        open_dataset(cluster, name).insert(pa.table({"id": [3], "count": [0], "text": ["c"]}))

    def has_expired(name):
        return all(entry["version"] != 2 for entry in open_dataset(cluster, name).versions())

    assert IS_CONTROL or wait_until(lambda: all(map(has_expired, OPERATIONS)), 60), "no expiry"
    for name, run_operation in OPERATIONS.items():
        dataset = stale_datasets[name]
        attempt(lambda: run_operation(dataset))
        results[name] = read_counts(name).get(1)
        dataset.checkout_latest()
        dataset.versions()
        run_operation(dataset)
finish(set(results.values()) == {10}, "row 1 keeps the count 10", results)
