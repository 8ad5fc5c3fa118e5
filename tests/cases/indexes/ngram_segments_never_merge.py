"""Once an `NGRAM` segment covers a removed fragment, every merge fails, and each build adds a segment for
good. In the control, no fragment is removed.
"""

import time

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, finish
from support.indexer import IndexedCluster, wait_until_indexed

ROUND_COUNT, BATCH_ROW_COUNT, MAX_SEGMENT_COUNT = 16, 600, 8


def build_rows(keys):
    return pa.table({"id": keys, "text": [f"memory {key}" for key in keys]})


with IndexedCluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table(
        "memories", build_rows(range(BATCH_ROW_COUNT)), primary_key="id"
    )
    table.create_index("text", "NGRAM")
    assert wait_until_indexed(table)
    errors = set()
    for round_number in range(1, ROUND_COUNT + 1):
        if not IS_CONTROL:
            table.upsert(build_rows([0]))
        first_key = round_number * BATCH_ROW_COUNT
        table.append(build_rows(range(first_key, first_key + BATCH_ROW_COUNT)))
        assert wait_until_indexed(table)
        time.sleep(0.3)
        [index] = table.list_indexes()
        errors.update([index.error[:100]] if index.error else [])
finish(
    index.segment_count <= MAX_SEGMENT_COUNT,
    f"at most {MAX_SEGMENT_COUNT} segments",
    f"{index.segment_count} segments, errors {errors}",
)
