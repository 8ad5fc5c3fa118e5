"""A table has the segments that release 2dfe3a81 made after a partial `merge_insert`: merged `LABEL_LIST` and
`ZONEMAP` segments, and a full-text segment beside an outdated one. They match old values until the indexer
builds them again. Here pylance makes the same segments before a registration. The control has no edit.
"""

import dataclasses

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, call_route, finish
from support.indexer import start_indexer, wait_until_indexed
from support.lance_clients import Bucket, keep_row_addresses

ROW_COUNT, EDITED_COUNT = 1200, 0 if IS_CONTROL else 100
INDEX_TYPES = {"tags": "LABEL_LIST", "score": "ZONEMAP", "text": "INVERTED"}
QUERIES = [
    {"filter": "array_has(tags, 'old')"},
    {"filter": "score IS NULL"},
    {"full_text_query": "old"},
]


def build_rows(row_count, word, score):
    scores = pa.array([score] * row_count, pa.int64())
    return pa.table(
        {
            "id": range(row_count),
            "tags": [[word]] * row_count,
            "score": scores,
            "text": [word] * row_count,
        }
    )


def count_matches(dataset):
    return [dataset.to_table(**query).num_rows for query in QUERIES]


def read_new_segment(dataset):
    return dataset.get_transactions(1)[0].operation.new_indices[0]


with Cluster(*SMALL_CLUSTER) as cluster:
    rows = keep_row_addresses(
        build_rows(ROW_COUNT, "old", None).append_column("other", [range(ROW_COUNT)])
    )
    dataset = Bucket(cluster).write_dataset(rows, "t.lance", max_rows_per_file=ROW_COUNT // 2)
    dataset.create_scalar_index("id", "BTREE")
    old_segments = {}
    for column, index_type in INDEX_TYPES.items():
        dataset.create_scalar_index(column, index_type)
        old_segments[column] = read_new_segment(dataset)
    if EDITED_COUNT:
        dataset.merge_insert("id").when_matched_update_all().execute(
            build_rows(EDITED_COUNT, "new", 5)
        )
        for column, old_segment in old_segments.items():
            dataset.optimize.optimize_indices(
                index_names=[old_segment.name], num_indices_to_merge=0
            )
            if column != "text":
                segments = [
                    dataclasses.replace(old_segment, fragment_ids={1}),
                    read_new_segment(dataset),
                ]
                operation = lance.LanceOperation.CreateIndex(
                    [dataset.merge_existing_index_segments(segments)], segments
                )
                dataset = lance.LanceDataset.commit(dataset, operation, dataset.version)
        assert min(count_matches(dataset)) >= ROW_COUNT, "the segments match no old value"
    call_route(cluster, "register", {"location": "t.lance"})
    table = cluster.connect().open_table("t")
    start_indexer(cluster)
    assert wait_until_indexed(table)
    actual_counts = count_matches(table.snapshot().to_lance())
expected_counts = [ROW_COUNT - EDITED_COUNT] * len(QUERIES)
finish(actual_counts == expected_counts, expected_counts, actual_counts)
