"""After one native upsert of 300,000 keys in random order, `table.commit` refuses a prepared delete of
one row: "the transaction has N bytes of JSON, and the limit is 8388608". pylance's own commit takes
the same transaction. A prepared update of any row of that fragment is refused too.

Promise: L7 (`table.commit` rebases a prepared delete or update, and conflicts only on its rows or keys).
Trigger: the upsert interleaves existing and new keys, so its fragment has long row id and lineage
sequences. With --control its keys are sorted.
Cause: `prepare_rebased_commit` in python/pennon/_lance.py sends `to_json()` of each updated fragment,
with `row_id_meta`, `created_at_version_meta` and `last_updated_at_version_meta` as lists of bytes.
`list_deleted_rows` in pennon-lance/src/translate/rebase.rs reads only the id, the file paths and the
deletion file.
"""

import lance
import numpy
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import open_dataset

ROW_COUNT = 300_000

with Cluster(*SMALL_CLUSTER) as cluster:
    keys = numpy.arange(ROW_COUNT)
    table = cluster.connect().create_table("t", pa.table({"id": keys[: ROW_COUNT // 2]}), "id")
    table.upsert(
        pa.table({"id": keys if IS_CONTROL else numpy.random.default_rng(0).permutation(keys)})
    )
    dataset = open_dataset(cluster)
    builder = dataset.merge_insert("id").when_matched_delete()
    transaction, _ = builder.execute_uncommitted(pa.table({"id": [7]}, dataset.schema))
    result = attempt(lambda: table.commit(transaction))[0]
    if isinstance(result, Exception):
        version = attempt(lambda: lance.LanceDataset.commit(dataset, transaction).version)[0]
        print("pylance commit:", format_result(version))
finish(isinstance(result, int), "the delete of one row lands", format_result(result))
