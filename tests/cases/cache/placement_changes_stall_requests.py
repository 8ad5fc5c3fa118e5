# load: heavy
"""Primaries move and shards are split continually, by drains and by drops with undrops. Meanwhile every
node gets cold fetches, and streamed updates and increments of the same keys. Nodes then wait for each
other's loads or key locks. With --control the placement is left alone.
"""

import itertools
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from support.harness import BINARY, IS_CONTROL, finish, ipc
from support.key_contention import set_store_latency
from support.placement_changes import (
    ROW_COUNT,
    ShardedCluster,
    draw_indexes,
    format_keys,
    generator,
)

DURATION_S, LOAD_DURATION_S = int(os.environ.get("DURATION_S", 60)), 4
# A write that has lost all its attempts gets 409.
UPDATED_KEY_COUNT, RETRYABLE_STATUSES = 1000, (409, 429, 503, 504)


def post_rows(node, route, body, **query):
    """Returns None after a retryable error."""
    response = cluster.post(f"/v1/table/t/{route}", body, url=node["url"], timeout=300, **query)
    assert response.ok or response.status_code in RETRYABLE_STATUSES, response.text
    return response if response.ok else None


def get_rows(node):
    keys = format_keys(draw_indexes(300, ROW_COUNT)).to_pylist()
    if response := post_rows(node, "take", {"keys": keys}):
        rows = pa.ipc.open_stream(response.content).read_all()
        assert [f"k{index}" for index in rows["a"].to_pylist()] == keys
    return response


def update_rows(node):
    """A body without a length is committed by the node that receives it."""
    keys = format_keys(draw_indexes(400, UPDATED_KEY_COUNT))
    body = iter([ipc(pa.table({"id": keys, "b": [1] * len(keys)}))])
    return post_rows(node, "merge_insert", body, on="id", when_matched_update_all="true")


def increment_rows(node):
    keys = format_keys(draw_indexes(3, UPDATED_KEY_COUNT))
    return post_rows(node, "increment", pa.table({"id": keys, "c": [1] * len(keys)}))


def repeat_request(send_request, node, deadline):
    """Returns the number of answers."""
    answer_count = 0
    while time.monotonic() < deadline:
        answer_count += send_request(node) is not None
    return answer_count


def move_primary():
    """Drains the primary of shard 0 for a moment. `drain` would wait for the last copy."""
    for node_id in map(str, cluster.list_primary_ids()[:1]):
        environment = {**os.environ, "PENNON_URL": cluster.url, "PENNON_API_KEY": cluster.key}
        drain = subprocess.Popen([BINARY, "drain", node_id], env=environment, **quiet_output)
        time.sleep(generator.uniform(0.3, 1.5))
        drain.terminate(), drain.wait()
        cluster.cli("drain", "--undo", node_id)


quiet_output = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
executor, requests = ThreadPoolExecutor(16), [get_rows, update_rows, increment_rows]
with ShardedCluster() as cluster:
    database = cluster.connect()
    cluster.create_sharded_table(database)
    set_store_latency(cluster, 0.03)
    stall, answer_counts, end_time = None, dict.fromkeys(requests, 0), time.monotonic() + DURATION_S
    for round_index in itertools.count():
        if stall or time.monotonic() > end_time:
            break
        if not IS_CONTROL and round_index % 2 == 0:
            database.drop_table("t")
            database.undrop_table("t")
        deadline = time.monotonic() + LOAD_DURATION_S
        futures = {
            (request, node["id"]): executor.submit(repeat_request, request, node, deadline)
            for request, node in itertools.product(requests, cluster.caches)
        }
        while not IS_CONTROL and time.monotonic() < deadline:
            move_primary()
        stall = cluster.find_stall({(it.__name__, id): futures[it, id] for it, id in futures})
        for (request, _), future in futures.items():
            answer_counts[request] += 0 if stall else future.result()
counts = {request.__name__: count for request, count in answer_counts.items()}
finish(
    stall is None and all(counts.values()),
    "no request waits on idle nodes, and each kind is answered",
    f"{stall}, after {round_index} rounds; answers: {counts}",
)
