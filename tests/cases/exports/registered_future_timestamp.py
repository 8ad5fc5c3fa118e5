"""Registers a Lance table whose first version was written on a host with a clock one day ahead.
Every later commit inherits that time. After one `add_columns`, each `update` then gets `Conflict`
with nothing concurrent. With `--control` that clock is right.
"""

import os
import struct
import subprocess
import sys
import time

import boto3
from support.fault_cluster import start_fault_cluster
from support.harness import IS_CONTROL, attempt, finish

WRITER_SOURCE = """
import sys, lance, pyarrow as pa
key = pa.field("id", pa.int64(), False, {"lance-schema:unenforced-primary-key": "true"})
rows = pa.table([[1, 2], [10, 20]], schema=pa.schema([key, ("value", pa.int64())]))
lance.write_dataset(rows, sys.argv[1], enable_stable_row_ids=True)
"""

with start_fault_cluster() as cluster:
    dataset_directory, settings_file = (
        cluster.directory / "dataset",
        cluster.directory / "faults-writer",
    )
    settings_file.write_bytes(struct.pack("qq", 0 if IS_CONTROL else 86400, 0))
    variables = {"LD_PRELOAD": str(cluster.library_path), "FAULT_SETTINGS_FILE": str(settings_file)}
    subprocess.run(
        [sys.executable, "-c", WRITER_SOURCE, dataset_directory],
        env=os.environ | variables,
        check=True,
    )
    store = boto3.client("s3", endpoint_url=cluster.api.store_url, region_name="us-east-1",
                         aws_access_key_id="pennon", aws_secret_access_key=cluster.api.store_secret)  # fmt: skip
    for path in filter(os.path.isfile, dataset_directory.rglob("*")):
        store.put_object(
            Bucket="pennon",
            Key=f"imported.lance/{path.relative_to(dataset_directory)}",
            Body=path.read_bytes(),
        )
    cluster.api.post("t/register", {"location": "imported.lance"})
    cluster.api.open_lance("t").add_columns({"doubled": "value * 2"})
    time.sleep(5)
    table = cluster.api.connect().open_table("t")
    results = [attempt(lambda: table.update([{"id": 1, "value": 11}]))[0] for _ in range(5)]
    lead_s = table.list_versions()[0].timestamp_ms / 1000 - time.time()

errors = [result for result in results if isinstance(result, Exception)]
finish(
    not errors,
    "5 updates land",
    f"{len(errors)} fail; the head's timestamp is {lead_s:.0f} s ahead; {errors[:1]}",
)
