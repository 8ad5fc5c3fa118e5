"""An intended `LanceDataset.commit` of an Overwrite needs no `read_version`, also from the handle
that created the table. The refusal of a create that follows another commit may not apply to it.
"""

import lance
import pyarrow as pa
from support.harness import SMALL_CLUSTER, Cluster, attempt, finish
from support.lance_clients import build_table_options, open_dataset


def overwrite_table(dataset, row_id):
    rows = pa.table({"id": [row_id]})
    options = dataset.latest_storage_options()
    fragments = lance.fragment.write_fragments(rows, dataset, storage_options=options)
    lance.LanceDataset.commit(dataset, lance.LanceOperation.Overwrite(rows.schema, fragments))


with Cluster(*SMALL_CLUSTER) as cluster:
    creator = lance.write_dataset(pa.table({"id": [1]}), **build_table_options(cluster))
    errors = [attempt(lambda: overwrite_table(creator, 2))[0]]
    errors.append(attempt(lambda: overwrite_table(open_dataset(cluster), 3))[0])
    row_ids = open_dataset(cluster).to_table()["id"].to_pylist()
    finish(not any(errors) and row_ids == [3], "both overwrites land", f"{errors}, ids {row_ids}")
