"""A pylance handle at the head reads version 1 of 271, and commits a prepared delete after two
unrelated appends. It gets a conflict that says versions were cleaned up. With --control the handle
reads no old version.
"""

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import connect_namespace, keep_row_addresses, open_dataset

with Cluster(*SMALL_CLUSTER) as cluster:
    lance.write_dataset(
        keep_row_addresses(pa.table({"id": range(10)})),
        mode="create",
        namespace_client=connect_namespace(cluster),
        table_id=["t"],
    )
    table = cluster.connect().open_table("t")
    for key in range(1000, 1270):
        table.append([{"id": key}])
    dataset = open_dataset(cluster)
    if not IS_CONTROL:
        dataset.checkout_version(1).to_table()
    operation = lance.LanceOperation.Delete(
        [dataset.get_fragment(0).delete("id = 1")], [], "id = 1"
    )
    table.append([{"id": 2000}]), table.append([{"id": 2001}])
    result, _ = attempt(
        lambda: lance.LanceDataset.commit(dataset, operation, read_version=dataset.version).version
    )
    row_count = open_dataset(cluster).count_rows("id = 1")
finish(row_count == 0, "the delete lands", f"{format_result(result)}; {row_count} rows have id 1")
