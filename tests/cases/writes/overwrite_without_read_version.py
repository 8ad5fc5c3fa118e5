"""A `LanceDataset.commit` of an Overwrite without `read_version` is refused, also from the handle that
created the table, since a late create sends the same transaction. Both ways that the error names land.
"""

import lance
import pyarrow as pa
from support.harness import SMALL_CLUSTER, Cluster, attempt, finish
from support.lance_clients import build_table_options, open_dataset


def overwrite_table(dataset, row_id, read_version=None):
    rows = pa.table({"id": [row_id]})
    options = dataset.latest_storage_options()
    fragments = lance.fragment.write_fragments(rows, dataset, storage_options=options)
    operation = lance.LanceOperation.Overwrite(rows.schema, fragments)
    lance.LanceDataset.commit(dataset, operation, read_version)


def read_ids():
    return open_dataset(cluster).to_table()["id"].to_pylist()


with Cluster(*SMALL_CLUSTER) as cluster:
    creator = lance.write_dataset(pa.table({"id": [1]}), **build_table_options(cluster))
    errors = [attempt(lambda: overwrite_table(creator, 2))[0]]
    errors.append(attempt(lambda: overwrite_table(open_dataset(cluster), 3))[0])
    row_ids = read_ids()
    overwrite_table(creator, 4, creator.version)
    row_ids += read_ids()
    lance.write_dataset(pa.table({"id": [5]}), mode="overwrite", **build_table_options(cluster))
    row_ids += read_ids()
    finish(
        all("read_version=dataset.version" in str(error) for error in errors)
        and row_ids == [1, 4, 5],
        "two refusals, and the ids [1, 4, 5]",
        f"{errors}, ids {row_ids}",
    )
