"""A Lance client changes only the schema's metadata, or a column's description, in a table without a
primary key. An append with an older base version gets `Conflict`, although no column has changed.

With --control the client changes the table's configuration.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish
from support.lance_clients import open_dataset

with Cluster(*SMALL_CLUSTER) as cluster:
    rows = pa.table({"id": [1], "price": [5]})
    table = cluster.connect().create_table("t", rows)
    results = []
    for change_metadata in [
        lambda dataset: dataset.update_schema_metadata({"owner": "billing"}),
        lambda dataset: dataset.update_field_metadata({"price": {"comment": "net price"}}),
    ]:
        read, dataset = table.describe(), open_dataset(cluster)
        if IS_CONTROL:
            dataset.update_config({"owner": str(read.version)})
        else:
            change_metadata(dataset)
        response = cluster.post(
            "/v1/table/t/insert", rows, base_version=read.version, table_id=read.table_id
        )
        results.append(response.json().get("error", "landed"))
finish(results == ["landed"] * 2, "both appends land", results)
