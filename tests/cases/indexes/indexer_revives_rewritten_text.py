"""In a table without stable row ids, pylance's partial `merge_insert` replaces the text of a fragment. Once the
indexer has added a segment, a search finds the edited rows by their old text, and the fragment's other rows
twice. In the control, the table has stable row ids.
"""

import lance
import lance_namespace
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, finish
from support.indexer import IndexedCluster, wait_until_indexed

ROW_COUNT, FRAGMENT_ROW_COUNT, EDITED_COUNT = 6000, 600, 100
rows = pa.table(
    {"id": range(ROW_COUNT), "user_id": [1] * ROW_COUNT, "text": ["secret"] * ROW_COUNT}
)

with IndexedCluster(*SMALL_CLUSTER) as cluster:
    namespace = lance_namespace.connect(
        "rest", {"uri": cluster.url, "header.x-api-key": cluster.key}
    )
    if IS_CONTROL:
        target = {"namespace_client": namespace, "table_id": ["memories"]}
    else:
        reply = namespace.declare_table(lance_namespace.DeclareTableRequest(id=["memories"]))
        target = {"uri": reply.location, "storage_options": reply.storage_options}
    lance.write_dataset(rows, max_rows_per_file=FRAGMENT_ROW_COUNT, **target)
    table = cluster.connect().open_table("memories")
    table.create_index("text", "FTS")
    table.create_index("id", "BTREE")
    assert wait_until_indexed(table)
    edits = pa.table({"id": range(EDITED_COUNT), "text": ["public"] * EDITED_COUNT})
    table.snapshot().to_lance().merge_insert("id").when_matched_update_all().execute(edits)
    assert wait_until_indexed(table)
    keys = table.snapshot().to_lance().to_table(full_text_query="secret")["id"].to_pylist()
edited_count, repeated_count = sum(key < EDITED_COUNT for key in keys), len(keys) - len(set(keys))
finish(
    sorted(keys) == list(range(EDITED_COUNT, ROW_COUNT)),
    f"{ROW_COUNT - EDITED_COUNT} hits",
    f"{len(keys)} hits, with {edited_count} edited rows and {repeated_count} repeats",
)
