# expected-failure: strict
"""A deletion of a whole fragment is prepared, its table is dropped, and another is created under the
name. The transaction is committed to that table, and deletes its rows.

With --control the transaction also names a deletion file, which the new table lacks.
"""

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, call_route, finish
from support.lance_clients import build_table_options, open_dataset

with Cluster(*SMALL_CLUSTER) as cluster:
    dataset = lance.write_dataset(pa.table({"id": [1, 2]}), **build_table_options(cluster))
    if IS_CONTROL:
        operation = lance.LanceOperation.Delete(
            [dataset.get_fragment(0).delete("id = 1")], [], "id = 1"
        )
    else:
        operation = lance.LanceOperation.Delete([], [0], "id <= 2")
    call_route(cluster, "drop")
    namesake = lance.write_dataset(pa.table({"id": [3, 4]}), **build_table_options(cluster))
    attempt(lambda: lance.LanceDataset.commit(namesake, operation, dataset.version))
    ids = open_dataset(cluster).to_table()["id"].to_pylist()
finish(ids == [3, 4], [3, 4], ids)
