"""A job maps the columns of its file to field ids itself. Before its commit, `name` and `email` are
dropped, and a new `email` gets the field id of `name`. The append puts the name into it.

With --control the file has the table's column order.
"""

import urllib.parse
import uuid

import lance
import lance.file
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import connect_s3, open_dataset

COLUMN_NAMES = ["id", "name", "email"]
FILE_COLUMN_NAMES = COLUMN_NAMES if IS_CONTROL else ["id", "email", "name"]

with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table(
        "t", [{"id": 1, "name": "Ann", "email": "a@example.com"}], primary_key="id"
    )
    stale_dataset, file_name = open_dataset(cluster), f"{uuid.uuid4()}.lance"
    rows = pa.Table.from_pylist(
        [{"id": 2, "name": "Bob", "email": "b@example.com"}], stale_dataset.schema
    )
    with lance.file.LanceFileWriter(
        f"{cluster.dir}/{file_name}", version=stale_dataset.data_storage_version
    ) as writer:
        writer.write_batch(rows.select(FILE_COLUMN_NAMES))
    data, uri = (
        open(f"{cluster.dir}/{file_name}", "rb").read(),
        urllib.parse.urlparse(stale_dataset.uri),
    )
    gateway = connect_s3(stale_dataset.latest_storage_options())
    gateway.put_object(Bucket=uri.netloc, Key=f"{uri.path.strip('/')}/data/{file_name}", Body=data)
    major_version, minor_version = map(int, stale_dataset.data_storage_version.split("."))
    column_indices = [FILE_COLUMN_NAMES.index(name) for name in COLUMN_NAMES]
    data_file = lance.fragment.DataFile(
        file_name, [0, 1, 2], column_indices, major_version, minor_version, len(data)
    )
    operation = lance.LanceOperation.Append([lance.FragmentMetadata(0, [data_file], 1)])

    open_dataset(cluster).drop_columns(["name", "email"])
    # As a compaction would, this removes the last file that holds the dropped fields.
    table.upsert([{"id": 1}])
    open_dataset(cluster).add_columns(pa.field("email", pa.string()))
    dataset = open_dataset(cluster)
    result, _ = attempt(
        lambda: lance.LanceDataset.commit(dataset, operation, dataset.version).version
    )
    emails, _ = attempt(lambda: table.get([1, 2])["email"].to_pylist())
finish(
    isinstance(emails, list) and "Bob" not in emails,
    "email holds no value of name",
    f"append: {format_result(result)}; email holds {format_result(emails)}",
)
