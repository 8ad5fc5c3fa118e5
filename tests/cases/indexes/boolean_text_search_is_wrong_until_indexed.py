"""With one unindexed row, a Boolean full-text query through `to_lance()` returns wrong rows if its prefilter
uses a scalar index and needs a recheck. In the control, the indexer has covered that row.
"""

import itertools

from lance.query import BooleanQuery, MatchQuery, Occur
from support.harness import IS_CONTROL, SMALL_CLUSTER, finish
from support.indexer import IndexedCluster, wait_until_indexed

ROW_COUNT, FILTER = 1000, "user_id = 1 AND id > 5"
TEXTS = [
    " ".join(words) for words in itertools.combinations(["apple", "grape", "lemon", "melon"], 2)
]
rows = [
    {"id": key, "user_id": key % 5, "text": TEXTS[key % len(TEXTS)]} for key in range(ROW_COUNT + 1)
]
apple, grape = MatchQuery("apple", "text"), MatchQuery("grape", "text")
QUERIES = {
    "and": (apple & grape, lambda text: "apple" in text and "grape" in text),
    "or": (apple | grape, lambda text: "apple" in text or "grape" in text),
    "not": (
        BooleanQuery([(Occur.MUST, apple), (Occur.MUST_NOT, grape)]),
        lambda text: "apple" in text and "grape" not in text,
    ),
}

with IndexedCluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("memories", rows[:ROW_COUNT], primary_key="id")
    table.create_index("text", "FTS")
    table.create_index("user_id", "BTREE")
    assert wait_until_indexed(table)
    version = table.append(rows[ROW_COUNT:]).version
    if IS_CONTROL:
        assert wait_until_indexed(table)
        version = None
    dataset = table.snapshot(version).to_lance()
    expected_keys, actual_keys = {}, {}
    for name, (query, is_match) in QUERIES.items():
        selected_rows = (row for row in rows if row["user_id"] == 1 and row["id"] > 5)
        expected_keys[name] = [row["id"] for row in selected_rows if is_match(row["text"])]
        hits = dataset.to_table(full_text_query=query, filter=FILTER, prefilter=True)
        actual_keys[name] = sorted(hits["id"].to_pylist())


def count_keys(keys_by_query):
    return {name: len(keys) for name, keys in keys_by_query.items()}


finish(actual_keys == expected_keys, count_keys(expected_keys), count_keys(actual_keys))
