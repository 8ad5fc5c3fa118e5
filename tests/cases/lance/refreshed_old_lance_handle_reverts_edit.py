"""A pylance 14 handle edits from a version before an expired edit. Between its listing and its manifest,
its credentials are refreshed or its node restarts, and another thread appends with the same handle. The
gateway has no record that the first listing passed a gap, and the stale edit reverts the expired one.
With --control the handle is at the latest version, and no version expires.
"""

import threading
import time

import lance
import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    attempt,
    finish,
    restart_cache_nodes,
    wait_until,
)
from support.lance_clients import build_table_options, open_dataset, rerun_with_pylance
from support.store_proxies import StoreProxy

rerun_with_pylance("14.0.3")
RETENTION_S = 3600 if IS_CONTROL else 2
CREDENTIAL_LIFETIME_S = 6
INTERRUPTIONS = {
    "refresh": lambda: time.sleep(CREDENTIAL_LIFETIME_S * 0.8),
    "refresh_without_user_agent": lambda: time.sleep(CREDENTIAL_LIFETIME_S * 0.8),
    "restart": lambda: restart_cache_nodes(cluster),
}


def set_count(dataset, key, count):
    update = dataset.merge_insert("id").when_matched_update_all().write_mode("rewrite_columns")
    # Before a redo, Lance would sleep for a multiple of the interrupted attempt.
    update.conflict_retries(0).execute(pa.table({"id": [key], "count": [count]}))


def append_row(dataset):
    dataset.insert(pa.table({"id": [3], "count": [0], "text": ["c"]}))


def interrupt_commit(dataset, name):
    """Returns an event that is set once the transaction file has been delayed."""
    is_started, is_finished = threading.Event(), threading.Event()

    def intercept(method, path, _body, headers):
        if name.endswith("without_user_agent"):
            del headers["user-agent"]
        if method == "PUT" and "/_transactions/" in path and not is_started.is_set():
            is_started.set()
            INTERRUPTIONS[name]()
            append_row(dataset)
            is_finished.set()
            return 200, [("etag", '"1"')], b""

    proxy.intercept = intercept
    return is_finished


def has_expired(name):
    return all(entry["version"] != 2 for entry in open_dataset(cluster, name).versions())


settings = ["--catalog-set", f"default_retention_s={RETENTION_S}"]
settings += ["--cache-set", f"gateway_credential_lifetime_s={CREDENTIAL_LIFETIME_S}"]
with Cluster(*SMALL_CLUSTER, *settings) as cluster:
    proxy, counts = StoreProxy(cluster), {}
    proxy.store_address = cluster.url.removeprefix("http://")
    for name in INTERRUPTIONS:
        rows = pa.table({"id": [1, 2], "count": [0, 0], "text": ["a", "b"]})
        lance.write_dataset(rows, **build_table_options(cluster, name)).tags.create("first", 1)
        set_count(open_dataset(cluster, name), 1, 10)
        append_row(open_dataset(cluster, name))
        open_dataset(cluster, name).tags.create("third", 3)
    assert IS_CONTROL or wait_until(lambda: all(map(has_expired, INTERRUPTIONS)), 60), "no expiry"
    for name in INTERRUPTIONS:
        options = {"proxy_url": proxy.endpoint}
        table_options = build_table_options(cluster, name)
        dataset = lance.dataset(
            version=3 if IS_CONTROL else 1, storage_options=options, **table_options
        )
        is_finished = interrupt_commit(dataset.checkout_version(3), name)
        result = attempt(lambda: set_count(dataset, 2, 20))[0]
        assert is_finished.is_set(), f"{name} was not interrupted: {result}"
        if isinstance(result, Exception):
            assert not IS_CONTROL, result
            set_count(open_dataset(cluster, name), 2, 20)
        counts[name] = (
            open_dataset(cluster, name).to_table(filter="id < 3").sort_by("id")["count"].to_pylist()
        )
finish(all(it == [10, 20] for it in counts.values()), "the counts [10, 20]", counts)
