"""On a node of 128 MiB, rows must stay readable whose values contain a zstd frame of 150 MiB in Lance's
own framing, or that lie beside a row which does exceed the node. With --control the frame has 150 KiB.
"""

import os
import struct

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, empty_caches, finish
from support.lance_clients import build_table_options

zeros = bytes(150 << (10 if IS_CONTROL else 20))
frame = pa.compress(zeros, "zstd", asbytes=True)
framed_value = struct.pack("<IQ", 8 + len(frame), len(zeros)) + frame
# Lance compresses only the larger value.
padded_value = framed_value + os.urandom(300_000) + framed_value + os.urandom(300_000)
TABLES = {
    "small": [framed_value],
    "padded": [padded_value],
    "lists": [[padded_value, None, framed_value], [], [b"a", zeros], [b"b"]],
    "neighbours": [b"a", None, zeros, b"b", padded_value],
}

failures = {}
with Cluster(*SMALL_CLUSTER, "--memory-bytes", "128MiB") as cluster:
    tables = [(f"{name}_{minor}", minor, TABLES[name]) for name in TABLES for minor in (1, 2)]
    tables += [("padded_0", 0, TABLES["padded"])]
    for name, minor, values in tables:
        options = {"data_storage_version": f"2.{minor}", "enable_stable_row_ids": True}
        options |= build_table_options(cluster, name)
        lance.write_dataset(pa.table({"value": values}), **options)
    empty_caches(cluster)
    for name, _, values in tables:
        table = cluster.connect().open_table(name)
        for row_id, value in enumerate(values):
            if value not in (zeros, [b"a", zeros]):
                result, _ = attempt(lambda: table.take([row_id])["value"][0].as_py() == value)
                if result is not True:
                    failures[name, row_id] = result
finish(not failures, "every other row is read", failures)
