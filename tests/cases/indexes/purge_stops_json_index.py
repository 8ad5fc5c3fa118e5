"""A purge fails on a JSON index, and leaves a request that keeps all later rows out of it. The control has no purge."""

import json

import pyarrow as pa
from lance.indices import IndexConfig
from support.harness import IS_CONTROL, SMALL_CLUSTER, attempt, finish
from support.indexer import IndexedCluster, wait_until_indexed

BATCH_ROW_COUNT = 600


def build_rows(first_key):
    keys = range(first_key, first_key + BATCH_ROW_COUNT)
    documents = pa.array([json.dumps({"user_id": key % 7}) for key in keys]).cast(pa.json_())
    return pa.table({"id": keys, "metadata": documents})


with IndexedCluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("memories", build_rows(0), primary_key="id")
    config = IndexConfig(
        index_type="json", parameters={"target_index_type": "btree", "path": "user_id"}
    )
    table.snapshot().to_lance().create_scalar_index("metadata", config)
    table.append(build_rows(BATCH_ROW_COUNT))
    assert wait_until_indexed(table)
    table.delete(keys=[1])
    outcome = None if IS_CONTROL else attempt(table.purge)[0]
    table.append(build_rows(2 * BATCH_ROW_COUNT))
    is_indexed = wait_until_indexed(table)
    [index] = table.list_indexes()
finish(
    is_indexed and not isinstance(outcome, Exception),
    "the purge succeeds, and the index covers all rows",
    f"{index}; the purge answered {outcome!r}",
)
