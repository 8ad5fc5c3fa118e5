"""Two threads share the credentials of a pylance 14 handle. One edits from a version before an expired
edit, and the other appends from the latest version, before and after that edit's listing. The gateway
forgets that the listing passed a gap, and the stale edit reverts the expired one or deletes its row.
With --control no version expires.
"""

import threading

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, wait_until
from support.lance_clients import build_table_options, open_dataset, rerun_with_pylance
from support.store_proxies import StoreProxy

rerun_with_pylance("14.0.3")
RETENTION_S = 3600 if IS_CONTROL else 2


def build_update(dataset):
    return dataset.merge_insert("id").when_matched_update_all().write_mode("rewrite_columns")


def build_count(key, count):
    return pa.table({"id": [key], "count": [count]})


def append_row(dataset):
    dataset.insert(pa.table({"id": [3], "count": [0], "text": ["c"]}))


def commit_prepared_update(stale_dataset, latest_dataset):
    transaction, _ = build_update(stale_dataset).execute_uncommitted(build_count(2, 20))
    lance.LanceDataset.commit(latest_dataset, transaction)


OPERATIONS = {
    "merge_insert": lambda dataset, _: build_update(dataset).execute(build_count(2, 20)),
    "update": lambda dataset, _: dataset.update({"text": "'new'"}, "id < 3"),
    "delete": lambda dataset, _: dataset.delete("count = 0 AND id < 3"),
    "prepared": commit_prepared_update,
}


# Lance redoes each edit but the prepared one, which conflicts.
EXPECTED_ROWS = {
    "merge_insert": [(1, 10, "a"), (2, 20, "b")],
    "update": [(1, 10, "new"), (2, 0, "new")],
    "delete": [(1, 10, "a")],
    "prepared": [(1, 10, "a"), (2, 0, "b")],
}


def append_around_listing(dataset):
    """Returns the parts of the request paths that still have to trigger an append."""
    triggers, lock = ["list-type=2", "/_transactions/"], threading.Lock()

    def intercept(_method, path, *_):
        if triggers and triggers[0] in path and lock.acquire(blocking=False):
            append_row(dataset)
            triggers.pop(0)
            lock.release()

    proxy.intercept = intercept
    return triggers


def has_expired(name):
    return all(entry["version"] != 2 for entry in open_dataset(cluster, name).versions())


with Cluster(*SMALL_CLUSTER, "--catalog-set", f"default_retention_s={RETENTION_S}") as cluster:
    proxy, stale_datasets, actual_rows = StoreProxy(cluster), {}, {}
    proxy.store_address = cluster.url.removeprefix("http://")
    proxy_options = {"proxy_url": f"http://127.0.0.1:{proxy.server_port}"}
    for name in OPERATIONS:
        table_options = build_table_options(cluster, name)
        rows = pa.table({"id": [1, 2], "count": [0, 0], "text": ["a", "b"]})
        lance.write_dataset(rows, **table_options).tags.create("first", 1)
        stale_datasets[name] = lance.dataset(storage_options=proxy_options, **table_options)
        build_update(open_dataset(cluster, name)).execute(build_count(1, 10))
        append_row(open_dataset(cluster, name))
    assert IS_CONTROL or wait_until(lambda: all(map(has_expired, OPERATIONS)), 60), "no expiry"
    for name, run_operation in OPERATIONS.items():
        dataset = stale_datasets[name]
        pending_triggers = append_around_listing(dataset.checkout_version(3))
        attempt(lambda: run_operation(dataset, dataset.checkout_version(3)))
        assert not pending_triggers, f"{name} sent no request with {pending_triggers}"
        rows = open_dataset(cluster, name).to_table(filter="id < 3").to_pylist()
        actual_rows[name] = sorted(tuple(row.values()) for row in rows)
finish(actual_rows == EXPECTED_ROWS, EXPECTED_ROWS, actual_rows)
