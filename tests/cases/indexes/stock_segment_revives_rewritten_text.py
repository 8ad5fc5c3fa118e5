# expected-failure: strict
"""In a table without stable row ids, pylance replaces the text of a fragment, and adds a full-text segment itself.
Until an indexer has built the index again, a search finds the old text. The control merges the two segments.
"""

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish
from support.lance_clients import build_table_options, keep_row_addresses, open_dataset

rows = pa.table({"id": range(1200), "user_id": [1] * 1200, "text": ["secret"] * 1200})

with Cluster(*SMALL_CLUSTER) as cluster:
    lance.write_dataset(
        keep_row_addresses(rows), max_rows_per_file=600, **build_table_options(cluster)
    )
    dataset = open_dataset(cluster)
    dataset.create_scalar_index("id", "BTREE")
    dataset.create_scalar_index("text", "INVERTED")
    dataset.merge_insert("id").when_matched_update_all().execute(
        pa.table({"id": range(100), "text": ["public"] * 100})
    )
    dataset.optimize.optimize_indices(num_indices_to_merge=int(IS_CONTROL))
    hit_count = open_dataset(cluster).to_table(full_text_query="secret").num_rows
    indexes = cluster.connect().open_table("t").list_indexes()
    assert indexes[1].is_pending == (not IS_CONTROL), "the index awaits no rebuild"
finish(hit_count == 1100, "1100 hits", hit_count)
