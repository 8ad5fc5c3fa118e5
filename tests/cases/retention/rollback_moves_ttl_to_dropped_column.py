"""A column of durations is dropped. Its successor has Unix times and the same name and field id, is
renamed, and gets a time to live. A rollback moves the setting to the durations, which are times in
1970, and every row is deleted. In the control, the successor has its last name from the start.
"""

import time

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish
from support.lance_clients import open_dataset

ROW_COUNT, NEW_NAME = 100, "expires_at" if IS_CONTROL else "expiry"

with Cluster(*SMALL_CLUSTER) as cluster:
    rows, now_s = pa.table({"id": range(ROW_COUNT)}), int(time.time())
    table = cluster.connect().create_table("t", rows, primary_key="id")
    dataset = open_dataset(cluster)
    dataset.add_columns({"expiry": "id + 3600"})
    old_version = dataset.version
    dataset.drop_columns(["expiry"])
    dataset.add_columns({NEW_NAME: f"id + {now_s + 3600}"})
    if not IS_CONTROL:
        dataset.alter_columns({"path": "expiry", "name": "expires_at"})
    table.set_ttl("expires_at", 86_400)
    dataset.checkout_version(old_version).restore()
    description = table.describe()
finish(
    description.row_count == ROW_COUNT and description.ttl_column is None,
    f"{ROW_COUNT} rows, ttl_column=None",
    f"{description.row_count} rows, ttl_column={description.ttl_column!r}",
)
