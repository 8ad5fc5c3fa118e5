"""A renumbering of fragment ids drops a `BTREE` index, and the running indexer never builds it again. In the
control, the fragment id stays below the threshold.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, finish, wait_until
from support.indexer import IndexedCluster
from support.lance_clients import append_fragment, open_dataset

LAST_FRAGMENT_ID = 2**30 + 100 if IS_CONTROL else 2**32 - 2**29


def is_index_current():
    return any(
        not index.is_pending and index.unindexed_row_count == 0 for index in table.list_indexes()
    )


with IndexedCluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table(
        "t", pa.table({"id": range(1000), "value": range(1000)}), primary_key="id"
    )
    table.create_index("value", "BTREE")
    assert wait_until(is_index_current, 90), table.list_indexes()
    dataset = open_dataset(cluster)
    rows = pa.table({"id": [1000], "value": [1000]}, dataset.schema)
    append_fragment(dataset, rows, LAST_FRAGMENT_ID)
    assert IS_CONTROL or wait_until(
        lambda: open_dataset(cluster).get_fragment(LAST_FRAGMENT_ID) is None, 60
    ), "no renumbering"
    table.append([{"id": 1001, "value": 1001}])
    is_rebuilt = wait_until(is_index_current, 90)
    plan = open_dataset(cluster).scanner(filter="value = 5").explain_plan()
    actual = (
        f"indexes: {table.list_indexes()}; the filter uses an index: {'ScalarIndexQuery' in plan}"
    )
finish(is_rebuilt, "value_idx covers every row within 90 s", actual)
