"""pylance's partial `merge_insert` replaces two indexed columns of a fragment, and the indexer later merges
the `LABEL_LIST` and `ZONEMAP` segments. Filters then match the edited rows by their old values, and a `delete`
removes them. In the control, the edit is a native `update`, which writes the rows to a new fragment.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, finish
from support.indexer import IndexedCluster, wait_until_indexed

BATCH_ROW_COUNT, EDITED_COUNT = 600, 100
FILTERS = {"labels": "array_has_any(tags, ['trash'])", "zones": "score IS NULL"}


def build_rows(keys, tag, score):
    scores = pa.array([score] * len(keys), pa.int64())
    return pa.table(
        {"id": keys, "text": ["memory"] * len(keys), "tags": [[tag]] * len(keys), "score": scores}
    )


def count_surviving_rows(database, name):
    table = database.create_table(
        name, build_rows(range(BATCH_ROW_COUNT), "trash", None), primary_key="id"
    )
    table.append(build_rows(range(1000, 1000 + BATCH_ROW_COUNT), "keep", 1))
    for column, index_type in {"id": "BTREE", "tags": "LABEL_LIST", "score": "ZONEMAP"}.items():
        table.create_index(column, index_type)
    assert wait_until_indexed(table)
    edits = build_rows(range(EDITED_COUNT), "keep", 5).drop_columns("text")
    if IS_CONTROL:
        table.update(edits)
    else:
        table.snapshot().to_lance().merge_insert("id").when_matched_update_all().execute(edits)
    assert wait_until_indexed(table)
    table.append(build_rows(range(2000, 2000 + BATCH_ROW_COUNT), "keep", 1))
    assert wait_until_indexed(table)
    table.snapshot().to_lance().delete(FILTERS[name])
    return table.get(list(range(EDITED_COUNT))).num_rows


with IndexedCluster(*SMALL_CLUSTER) as cluster:
    actual_counts = {name: count_surviving_rows(cluster.connect(), name) for name in FILTERS}
expected_counts = dict.fromkeys(FILTERS, EDITED_COUNT)
finish(
    actual_counts == expected_counts,
    f"{expected_counts} edited rows stay",
    f"{actual_counts} edited rows stay",
)
