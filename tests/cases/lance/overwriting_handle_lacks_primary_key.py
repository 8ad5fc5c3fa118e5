"""A LanceDB handle overwrites a keyed table with rows that have no key metadata. Pennon keeps the
key by changing the staged manifest, but the handle goes on with its own manifest, which has no key.
Until it loads another writer's version, its `merge_insert` of a key that another client has just
written is not redone. It fails as "commit result is unknown", at each repeat. Its `alter_columns`
that renames and casts the key column removes the primary key, so an append of a live key lands.
With --control the overwriting rows have the table's schema, with its key metadata.
"""

import lancedb
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import open_dataset

with Cluster(*SMALL_CLUSTER) as cluster:
    connection = lancedb.connect_namespace(
        "rest", {"uri": cluster.url, "header.x-api-key": cluster.key}
    )

    def create_overwritten_table(name):
        table = cluster.connect().create_table(name, [{"id": 0, "text": "old"}], primary_key="id")
        handle = connection.open_table(name)
        handle.add(
            pa.table({"id": [1], "text": ["new"]}, schema=handle.schema if IS_CONTROL else None),
            mode="overwrite",
        )
        assert table.describe().primary_key == "id"
        return table, handle

    table, handle = create_overwritten_table("merged")
    table.upsert([{"id": 2, "text": "native"}])
    rows = pa.table({"id": [2], "text": ["merged"]}, schema=handle.schema)
    for _ in range(3):
        result, _ = attempt(
            lambda: (
                handle.merge_insert("id")
                .when_matched_update_all()
                .when_not_matched_insert_all()
                .execute(rows)
            )
        )
    merged_text = table.get(keys=[2])["text"][0].as_py()

    table, handle = create_overwritten_table("altered")
    handle.alter_columns({"path": "id", "rename": "memory_id", "data_type": pa.uint64()})
    attempt(lambda: table.append([{"memory_id": 1, "text": "duplicate"}]))
    primary_key, keys = (
        table.describe().primary_key,
        open_dataset(cluster, "altered").to_table()["memory_id"].to_pylist(),
    )
finish(
    (merged_text, primary_key, keys) == ("merged", "memory_id", [1]),
    "the text is 'merged'; the primary key is memory_id, with keys [1]",
    f"the text is {merged_text!r} after 3 attempts ({format_result(result)[:60]}); the primary key is {primary_key}, with keys {keys}",
)
