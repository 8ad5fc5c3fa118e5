"""A registered table has a JSON index to which pylance 10 has added a segment, so `describe_indices` of
pylance 15 fails. The indexer calls it for the table's other indexes, and a `LABEL_LIST` index then stays
pending and gets no new rows. The control has no JSON index.
"""

import pyarrow as pa
from support.harness import SMALL_CLUSTER, finish, wait_until
from support.indexer import IndexedCluster
from support.json_indexes import register_json_table

ROW_COUNT = 600


def get_label_index():
    return next(index for index in table.list_indexes() if index.name == "tags_idx")


def is_label_index_current():
    index = get_label_index()
    return not index.is_pending and index.unindexed_row_count == 0


with IndexedCluster(*SMALL_CLUSTER) as cluster:
    statements = 'dataset.create_scalar_index("tags", "LABEL_LIST")'
    table, rows = register_json_table(
        cluster, pa.table({"tags": [["new"]] * ROW_COUNT}), statements
    )
    table.snapshot().to_lance().insert(rows)
    is_current = wait_until(is_label_index_current, 90)
    actual = get_label_index()
finish(is_current, "tags_idx covers every row within 90 s", actual)
