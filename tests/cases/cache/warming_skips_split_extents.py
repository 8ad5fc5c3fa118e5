"""A table's rows decode to over four times their size in the file, so its extents are split. After
`pennon drain` of its nodes, the new replicas are reported warm and read the table from the store.
With --control the repeated text is short, and no extent is split.
"""

import time

import lance
import lance_namespace
import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, Cluster, finish
from support.vectors import BATCH_ROW_COUNT, build_rows, generator, take_random_rows

DOCUMENT_BYTES, CHUNKS_PER_DOCUMENT = 100 if IS_CONTROL else 20_000, 50

with Cluster("--catalog-nodes", 1, "--cache-nodes", 4, *FAST_STORE) as cluster:

    def count_store_loads():
        return int(
            sum(
                cluster.metric(node, "pennon_row_extent_store_loads_total")
                for node in cluster.caches
            )
        )

    documents = [
        generator.bytes(DOCUMENT_BYTES // 2).hex()
        for _ in range(BATCH_ROW_COUNT // CHUNKS_PER_DOCUMENT)
    ]
    rows = build_rows(0).append_column(
        "document",
        pa.array(documents[index // CHUNKS_PER_DOCUMENT] for index in range(BATCH_ROW_COUNT)),
    )
    namespace = lance_namespace.connect(
        "rest", {"uri": cluster.url, "header.x-api-key": cluster.key}
    )
    lance.write_dataset(
        rows, namespace_client=namespace, table_id=["t"], mode="create", enable_stable_row_ids=True
    )
    table = cluster.connect().open_table("t")
    time.sleep(2)
    take_random_rows(table, BATCH_ROW_COUNT, 1000)
    time.sleep(2)
    load_count = count_store_loads()
    take_random_rows(table, BATCH_ROW_COUNT, 200)
    assert count_store_loads() == load_count, "the table must be cached before the drains"
    for node in [node for node in cluster.caches if cluster.metric(node, "pennon_fetches_total")]:
        result = cluster.cli("drain", str(node["id"]))
        assert result.returncode == 0, result.stderr
    take_random_rows(table, BATCH_ROW_COUNT, 200)
    added_count = count_store_loads() - load_count
finish(
    added_count == 0, "no extent is loaded from the store after the drains", f"{added_count} loads"
)
