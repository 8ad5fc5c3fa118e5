# expected-failure: strict
"""A table without stable row ids gets a computed column, and is registered. Lance's delta of that
version reports every row as inserted and none as updated, so an incremental reader that appends the
inserted rows duplicates them. With --control the table has stable row ids from its creation.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish
from support.lance_clients import Bucket, open_dataset

with Cluster(*SMALL_CLUSTER) as cluster:
    rows = pa.table({"id": [1, 2]})
    dataset = Bucket(cluster).write_dataset(rows, "old/t.lance", enable_stable_row_ids=IS_CONTROL)
    dataset.add_columns({"double": "id * 2"})
    cluster.connect().register_table("t", "old/t.lance")
    delta = open_dataset(cluster).delta(begin_version=1, end_version=2)
    inserted_count = delta.get_inserted_rows().read_all().num_rows
    updated_count = delta.get_updated_rows().read_all().num_rows
finish(
    (inserted_count, updated_count) == (0, 2),
    "0 inserted rows and 2 updated rows",
    f"{inserted_count} inserted rows and {updated_count} updated rows",
)
