"""A registered table has 9,000 documents of 24 kB that Lance has compressed well. On a node of 1 GiB, a
filter on them is refused as too large, because a block is sized by its file. The control's have 2.4 kB.
"""

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish

ROW_COUNT, REPEAT_COUNT = 9000, 200 if IS_CONTROL else 2000
rows = pa.table(
    {"id": range(ROW_COUNT), "text": [None] + ["lorem ipsum " * REPEAT_COUNT] * (ROW_COUNT - 1)}
)

with Cluster(*SMALL_CLUSTER) as cluster:
    store = cluster.ready["store"]
    options = {
        "aws_endpoint": store["endpoint"],
        "aws_region": store["region"],
        "aws_access_key_id": store["access_key_id"],
        "aws_secret_access_key": store["secret_access_key"],
        "allow_http": "true",
    }
    uri = f"s3://{store['bucket']}/old/documents.lance"
    lance.write_dataset(rows, uri, storage_options=options, data_storage_version="2.2")
    table = cluster.connect().register_table("documents", uri, primary_key="id")
    outcome, _ = attempt(lambda: table.delete(where="text IS NULL"))
    row_count = table.describe().row_count
finish(row_count == ROW_COUNT - 1, f"{ROW_COUNT - 1} rows", f"{row_count} rows, {outcome!r}")
