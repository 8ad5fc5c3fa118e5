# expected-failure: strict
"""In a dataset that pylance has opened itself, a Boolean full-text query loses rows if its prefilter uses a scalar
index and needs a recheck. The control passes `use_scalar_index=False`, as the dataset of `to_lance()` does.
"""

from lance.query import MatchQuery
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish
from support.lance_clients import open_dataset

rows = [{"id": key, "user_id": key % 5, "text": "apple grape"} for key in range(1001)]

with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("t", rows[:1000], primary_key="id")
    open_dataset(cluster).create_scalar_index("text", "INVERTED")
    open_dataset(cluster).create_scalar_index("user_id", "BTREE")
    table.append(rows[1000:])
    hits = open_dataset(cluster).to_table(
        full_text_query=MatchQuery("apple", "text") & MatchQuery("grape", "text"),
        filter="user_id = 1 AND id > 5",
        prefilter=True,
        use_scalar_index=not IS_CONTROL,
    )
finish(hits.num_rows == 199, "199 rows", hits.num_rows)
