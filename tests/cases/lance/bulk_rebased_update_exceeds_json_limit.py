# load: heavy
"""`table.commit` refuses a prepared update of 300,000 or more rows in random order, because their row
ids exceed 8 MiB of JSON. With --control the update has 1,000 rows.
"""

import numpy
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import open_dataset

ROW_COUNT = 1000 if IS_CONTROL else 1_000_000

with Cluster(*SMALL_CLUSTER) as cluster:
    keys = numpy.arange(ROW_COUNT)
    table = cluster.connect().create_table("t", pa.table({"id": keys, "value": keys}), "id")
    dataset, shuffled_keys = open_dataset(cluster), numpy.random.default_rng(0).permutation(keys)
    rows = pa.table({"id": shuffled_keys, "value": -shuffled_keys}, dataset.schema)
    transaction, _ = dataset.merge_insert("id").when_matched_update_all().execute_uncommitted(rows)
    result, _ = attempt(lambda: table.commit(transaction))
    stored_rows = open_dataset(cluster).to_table(with_row_id=True).sort_by("id")
finish(
    numpy.array_equal(stored_rows["value"], -keys)
    and numpy.array_equal(stored_rows["_rowid"], keys),
    "version 2, with the new values and the same row ids",
    format_result(result),
)
