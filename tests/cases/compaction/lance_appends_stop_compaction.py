# expected-failure: race
# load: heavy
"""A table with a vector index takes native commits from eight writers, while pylance appends to it
every 5 s. Compaction stops for long periods, and the table exceeds MAX_FRAGMENT_COUNT fragments.
With --control the native client appends the same rows.
"""

import time

import lance
import numpy as np
import pyarrow as pa
from support.deployment import poll_until
from support.harness import IS_CONTROL, attempt, finish
from support.indexer import IndexedCluster
from support.lance_clients import build_table_options
from support.placement import Traffic

DURATION_S, APPEND_INTERVAL_S, ROW_COUNT, MAX_FRAGMENT_COUNT = 90, 5, 20_000, 512


def build_rows(first_id, row_count):
    values = np.random.default_rng(first_id).random(row_count * 16, np.float32)
    return pa.table(
        {
            "id": range(first_id, first_id + row_count),
            "hit_count": [0] * row_count,
            "vector": pa.FixedSizeListArray.from_arrays(values, 16),
        }
    )


def increment_hit_counts(generator):
    keys = generator.choice(ROW_COUNT, 10, replace=False)
    table.increment([{"id": int(key), "hit_count": 1} for key in keys])


def append_rows(rows):
    if IS_CONTROL:
        return table.append(rows)
    return lance.write_dataset(rows.cast(schema), mode="append", **build_table_options(cluster))


with IndexedCluster() as cluster:
    table = cluster.connect().create_table("t", build_rows(0, ROW_COUNT), primary_key="id")
    schema = table.snapshot().schema
    table.create_index("vector", "IVF_SQ", num_partitions=16)
    assert poll_until(lambda: not table.list_indexes()[0].is_pending, 300), "the index is pending"
    fragment_counts, append_errors, deadline = [0], [], time.time() + DURATION_S
    # The rate exceeds the throughput of 8 writers, so each keeps one commit in flight.
    with Traffic(increment_hit_counts, rate=10_000, thread_count=8) as traffic:
        while time.time() < deadline and fragment_counts[-1] <= MAX_FRAGMENT_COUNT:
            rows = build_rows(100_000 + 20 * len(fragment_counts), 20)
            result, _ = attempt(lambda: append_rows(rows))
            if isinstance(result, Exception):
                append_errors.append(result)
            time.sleep(APPEND_INTERVAL_S)
            fragment_counts.append(poll_until(table.describe).fragment_count)

assert traffic.success_count, f"every increment failed: {traffic.errors}"
assert len(append_errors) < len(fragment_counts) - 1, f"every append failed: {append_errors}"
finish(
    max(fragment_counts) <= MAX_FRAGMENT_COUNT,
    f"at most {MAX_FRAGMENT_COUNT} fragments",
    f"{fragment_counts[1:]} at intervals of {APPEND_INTERVAL_S} s; failed appends: {append_errors}",
)
