# load: heavy
"""One gateway PUT of an 833-byte Lance data file with one flipped bit, and no commit, makes a 1 GiB
node allocate until it is killed. With --control the file is intact.
"""

import struct
import time

import boto3
import lance.file
import pyarrow as pa
from botocore.config import Config
from support.harness import FAST_STORE, IS_CONTROL, Cluster, PeakRss, attempt, finish

MEMORY_MIB, KILL_MIB = 1024, 3000

with Cluster("--catalog-nodes", 1, "--cache-nodes", 1, *FAST_STORE) as cluster:
    rows = pa.table({"id": range(20), "text": [f"t{key}" for key in range(20)]})
    cluster.connect().create_table("t", rows, primary_key="id")
    path = f"{cluster.dir}/file.lance"
    with lance.file.LanceFileWriter(path, version="2.0") as writer:
        writer.write_batch(rows)
    contents = bytearray(open(path, "rb").read())
    if not IS_CONTROL:
        text_bytes = sum(map(len, rows["text"].to_pylist()))
        last_offset_position = contents.index(struct.pack("<QQ", text_bytes - 3, text_bytes)) + 8
        contents[last_offset_position + 7] ^= 0x40
    description = cluster.post("/v1/table/t/describe", {}).json()
    options, (bucket, prefix) = (
        description["storage_options"],
        description["location"].removeprefix("s3://").split("/", 1),
    )
    gateway = boto3.client(
        "s3",
        endpoint_url=options["aws_endpoint"],
        region_name=options["aws_region"],
        aws_access_key_id=options["aws_access_key_id"],
        aws_secret_access_key=options["aws_secret_access_key"],
        config=Config(retries={"total_max_attempts": 1}, read_timeout=30),
    )
    with PeakRss(cluster.caches, KILL_MIB) as peak:
        result, duration_s = attempt(
            lambda: gateway.put_object(
                Bucket=bucket, Key=f"{prefix}/data/file.lance", Body=bytes(contents)
            )
        )
        time.sleep(2)
finish(
    peak.mib <= MEMORY_MIB,
    f"a peak RSS of at most {MEMORY_MIB} MiB",
    f"{peak.mib} MiB (the script kills the node at {KILL_MIB}) after a PUT of {len(contents)} bytes: {type(result).__name__} in {duration_s:.1f} s",
)
