# expected-failure: race
# load: heavy
"""A table with `retention_s=0` has row shards and key shards, the cache nodes have `history_s=0`,
and clients read and write at the same time. No request names a version, but some `take` and
`increment` requests fail with `VersionNotFound`. With --control one node holds the table unsharded.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
from support.deployment import poll_until
from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, finish
from support.network import RestError

ROW_COUNT, BATCH_ROW_COUNT, DURATION_S = 1_200_000, 100_000, 45
FIRST_KEY_SLICE_ROW_ID = 2**64 - 2**32


def scatter_keys(indexes):
    return (np.asarray(indexes, np.uint64) * np.uint64(0x9E3779B97F4A7C15)).view(np.int64)


def build_rows(indexes):
    return pa.table({"id": scatter_keys(indexes), "value": indexes, "other_value": indexes * 3})


def draw_indexes(count):
    return np.unique(np.random.default_rng().integers(0, ROW_COUNT, count))


def has_key_shards():
    entries = json.loads(cluster.cli("placement", "t", "--json").stdout or "[]")
    return any(entry["first_row_id"] >= FIRST_KEY_SLICE_ROW_ID for entry in entries)


def take_over_rest(_):
    response = cluster.post("/v1/table/t/take", {"keys": scatter_keys(draw_indexes(20)).tolist()})
    if not response.ok:
        raise RestError(response.json())


def repeat_request(name):
    handle = poll_until(lambda: cluster.connect().open_table("t"))
    while time.time() < deadline and not errors:
        result, _ = attempt(lambda: REQUESTS[name](handle))
        if getattr(result, "kind", None) == "VersionNotFound":
            errors.append(f"{name}: {result}")
        time.sleep(0.002)


REQUESTS = {
    "large upsert": lambda handle: handle.upsert(build_rows(draw_indexes(150_000))),
    "upsert": lambda handle: handle.upsert(build_rows(draw_indexes(20))),
    "increment": lambda handle: handle.increment(build_rows(draw_indexes(20))),
    "get": lambda handle: handle.get(scatter_keys(draw_indexes(20))),
    "take": lambda handle: handle.take(draw_indexes(20)),
    "REST take": take_over_rest,
}
node_count, memory_bytes = (1, "2GiB") if IS_CONTROL else (4, "192MiB")
sizes = ["--catalog-nodes", 1, "--cache-nodes", node_count, "--memory-bytes", memory_bytes]
settings = ["--catalog-set", "cleanup_interval_ms=300", "--cache-set", "history_s=0"]
with Cluster(*sizes, *settings, *FAST_STORE) as cluster:
    table = cluster.connect().create_table("t", build_rows(np.array([-1])), "id", retention_s=0)
    for start in range(0, ROW_COUNT, BATCH_ROW_COUNT):
        # The bug can also fail this write. An upsert is safe to repeat.
        rows = build_rows(np.arange(start, start + BATCH_ROW_COUNT))
        assert poll_until(lambda: table.upsert(rows), 180), f"the batch at {start} did not commit"
    assert IS_CONTROL or poll_until(has_key_shards, 180), "the table has no key shards"
    errors, deadline = [], time.time() + DURATION_S
    with ThreadPoolExecutor(len(REQUESTS)) as pool:
        list(pool.map(repeat_request, REQUESTS))

finish(not errors, "no VersionNotFound for a request without a version", errors or "none")
