"""One bit of a large LZ4 dictionary is flipped in the store, in the length of a match. pylance reports
a corrupt file. A native take succeeds, with shifted bytes: each row has a part of its neighbor's
value. With --control no bit is flipped.
"""

import os

import numpy as np
import pyarrow as pa
from lance.file import LanceFileReader
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import Bucket

ROW_ID = 500

generator = np.random.default_rng(0)
values = [(b"%04d" % index + generator.bytes(50)).ljust(20_000, b".") for index in range(1000)]
with Cluster(*SMALL_CLUSTER, "--memory-bytes", "128MiB") as cluster:
    bucket = Bucket(cluster)
    os.environ.update({name.upper(): value for name, value in bucket.options.items()})
    os.environ["AWS_ENDPOINT_URL"] = bucket.options["aws_endpoint"]
    rows = pa.table({"value": pa.array(values).dictionary_encode()})
    bucket.write_dataset(rows, "external/t", enable_stable_row_ids=True)
    cluster.post("/v1/table/t/register", {"location": bucket.format_uri("external/t")})
    if not IS_CONTROL:
        [key] = bucket.list_keys("external/t/data/")
        data = bytearray(bucket.client.get_object(Bucket=bucket.name, Key=key)["Body"].read())
        metadata = LanceFileReader(bucket.format_uri(key), bucket.options).metadata()
        buffer = metadata.columns[0].pages[0].buffers[2]
        index = data.index(b"\xff" * 8, buffer.position + buffer.size // 4)
        while data[index] == 0xFF:
            index += 1
        data[index] &= data[index] - 1
        bucket.client.put_object(Bucket=bucket.name, Key=key, Body=bytes(data))
    cluster.kill(cluster.caches[0]), cluster.start(cluster.caches[0])
    dataset, table = bucket.open_dataset("external/t"), cluster.connect().open_table("t")
    lance_result, _ = attempt(lambda: dataset.take([ROW_ID])["value"][0].as_py())
    result, _ = attempt(lambda: table.take([ROW_ID])["value"][0].as_py())
print("pylance:", format_result(lance_result)[:200])
finish(
    result == values[ROW_ID] or (isinstance(result, Exception) and not IS_CONTROL),
    f"an error, or {values[ROW_ID][:12]}",
    format_result(result if isinstance(result, Exception) else (result[:12], result[-12:])),
)
