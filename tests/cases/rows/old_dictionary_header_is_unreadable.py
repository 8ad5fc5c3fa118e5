"""pylance 0.37 writes a string column in file format 2.1, with a dictionary of 20 MiB that has Lance's
earlier block header. On a node of 128 MiB, every native take fails with "an invalid header or invalid
offsets". With --control the dictionary has 2 MiB.
"""

import os
import subprocess
import sys

from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import Bucket, install_pylance

ENTRY_BYTES = 700 if IS_CONTROL else 7000

with Cluster(*SMALL_CLUSTER, "--memory-bytes", "128MiB") as cluster:
    bucket = Bucket(cluster)
    os.environ.update({name.upper(): value for name, value in bucket.options.items()})
    os.environ["AWS_ENDPOINT_URL"] = bucket.options["aws_endpoint"]
    uri = bucket.format_uri("external/t")
    program = f"""
import lance, os, pyarrow as pa
texts = [os.urandom({ENTRY_BYTES // 2}).hex() for _ in range(3000)]
lance.write_dataset(
    pa.table({{"text": texts * 3}}), {uri!r}, storage_options={bucket.options!r},
    data_storage_version="2.1", enable_stable_row_ids=True,
)
"""
    with install_pylance("0.37.0") as environment:
        subprocess.run([sys.executable, "-c", program], env=environment, check=True)
    expected_rows = bucket.open_dataset("external/t").take([5]).to_pylist()
    cluster.post("/v1/table/t/register", {"location": uri}).raise_for_status()
    result, _ = attempt(lambda: cluster.connect().open_table("t").take([5]).to_pylist())
finish(result == expected_rows, "the row that pylance reads", format_result(result)[:150])
