"""A table is backed up by copying every key of a recursive gateway listing. Plain Lance reads the
copy, but Pennon refuses to register it: a small commit's file "is not a data file of this table".
With --control pylance writes the rows, so no file is in a shared object.
"""

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish, get_location
from support.lance_clients import Bucket, build_table_options, connect_gateway, open_dataset

with Cluster(*SMALL_CLUSTER) as cluster:
    rows, bucket = pa.table({"id": range(10)}), Bucket(cluster)
    if IS_CONTROL:
        lance.write_dataset(
            rows, mode="create", enable_stable_row_ids=True, **build_table_options(cluster)
        )
    else:
        cluster.connect().create_table("t", rows)
    gateway, location = connect_gateway(cluster), get_location(cluster)
    for page in gateway.get_paginator("list_objects_v2").paginate(
        Bucket="pennon", Prefix=f"{location}/"
    ):
        for entry in page.get("Contents", []):
            contents = gateway.get_object(Bucket="pennon", Key=entry["Key"])["Body"].read()
            bucket.client.put_object(
                Bucket=bucket.name,
                Key="backup.lance" + entry["Key"].removeprefix(location),
                Body=contents,
            )
    assert bucket.open_dataset("backup.lance").to_table().num_rows == 10
    response = cluster.post("/v1/table/backup/register", {"location": "backup.lance"})
    actual = (
        open_dataset(cluster, "backup").to_table().num_rows
        if response.ok
        else response.json()["message"]
    )
finish(actual == 10, "10 rows in the registered copy", actual)
