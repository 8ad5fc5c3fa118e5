"""A purge builds two full-text indexes again without `max_token_length=None` and `custom_stop_words`, so
searches miss live rows. The control has no purge.
"""

import hashlib

import pyarrow as pa
from lance.query import MatchQuery
from support.harness import IS_CONTROL, SMALL_CLUSTER, finish
from support.indexer import IndexedCluster

ROW_COUNT = 100
digests = [hashlib.sha256(bytes([key])).hexdigest() for key in range(ROW_COUNT)]
rows = pa.table(
    {
        "id": range(ROW_COUNT),
        "source": [f"file {it}" for it in digests],
        "text": ["ask Will"] * ROW_COUNT,
    }
)


def count_hits(table):
    dataset = table.snapshot().to_lance()
    queries = {"source": digests[7], "text": "Will"}
    return {
        column: dataset.to_table(full_text_query=MatchQuery(text, column)).num_rows
        for column, text in queries.items()
    }


with IndexedCluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("memories", rows, primary_key="id")
    table.snapshot().to_lance().create_scalar_index("source", "INVERTED", max_token_length=None)
    table.snapshot().to_lance().create_scalar_index("text", "INVERTED", custom_stop_words=["um"])
    table.delete(keys=[0])
    expected_counts = count_hits(table)
    assert expected_counts == {"source": 1, "text": ROW_COUNT - 1}, expected_counts
    if not IS_CONTROL:
        table.purge()
    actual_counts = count_hits(table)
finish(actual_counts == expected_counts, expected_counts, actual_counts)
