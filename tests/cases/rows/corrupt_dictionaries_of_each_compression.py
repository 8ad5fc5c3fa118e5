"""Large compressed dictionaries are corrupted in the store, in their declared size and far behind the
entry that a take uses. pylance rejects each file, and a native take does not. With --control the
files are intact.
"""

import os

import numpy as np
import pyarrow as pa
from lance.file import LanceFileReader
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish
from support.lance_clients import Bucket

generator = np.random.default_rng(0)
texts = [generator.bytes(40).hex().ljust(20_000, "x") for _ in range(1000)]
column = pa.array(texts).dictionary_encode()


def corrupt_size(block):
    block[2] -= 1


def corrupt_tail(block):
    block[-40:] = b"\xff" * 40


def corrupt_text(block):
    block[block.rindex(texts[-1][20:30].encode())] = 0xFF


CORRUPTIONS = {
    "lz4_size": ("lz4", corrupt_size),
    "lz4_tail": ("lz4", corrupt_tail),
    "lz4_text": ("lz4", corrupt_text),
    "zstd_size": ("zstd", corrupt_size),
    "zstd_tail": ("zstd", corrupt_tail),
}

with Cluster(*SMALL_CLUSTER, "--memory-bytes", "128MiB") as cluster:
    bucket = Bucket(cluster)
    os.environ.update({name.upper(): value for name, value in bucket.options.items()})
    os.environ["AWS_ENDPOINT_URL"] = bucket.options["aws_endpoint"]
    for name, (compression, corrupt_block) in CORRUPTIONS.items():
        metadata = {"lance-encoding:dict-values-compression": compression}
        schema = pa.schema([pa.field("text", column.type, metadata=metadata)])
        location = f"external/{name}"
        bucket.write_dataset(
            pa.table([column], schema=schema), location, enable_stable_row_ids=True
        )
        uri = bucket.format_uri(location)
        cluster.post(f"/v1/table/{name}/register", {"location": uri}).raise_for_status()
        if IS_CONTROL:
            continue
        [key] = bucket.list_keys(f"{location}/data/")
        data = bytearray(bucket.client.get_object(Bucket=bucket.name, Key=key)["Body"].read())
        file_metadata = LanceFileReader(bucket.format_uri(key), bucket.options).metadata()
        buffer = file_metadata.columns[0].pages[0].buffers[2]
        block_range = slice(buffer.position, buffer.position + buffer.size)
        block = data[block_range]
        corrupt_block(block)
        data[block_range] = block
        bucket.client.put_object(Bucket=bucket.name, Key=key, Body=bytes(data))
    cluster.kill(cluster.caches[0]), cluster.start(cluster.caches[0])
    wrong_names = []
    for name in CORRUPTIONS:
        dataset, table = bucket.open_dataset(f"external/{name}"), cluster.connect().open_table(name)
        lance_result, _ = attempt(lambda dataset=dataset: dataset.take([0]))
        assert isinstance(lance_result, Exception) != IS_CONTROL, name
        result, _ = attempt(lambda table=table: table.take([0])["text"][0].as_py())
        if not (result == texts[0] if IS_CONTROL else isinstance(result, Exception)):
            wrong_names.append(name)
finish(not wrong_names, "the same result as pylance", f"another result for {wrong_names}")
