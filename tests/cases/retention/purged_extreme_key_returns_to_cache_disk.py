# load: heavy
"""A table's integer keys exceed the node's memory, so they have directories, which record their lowest and
highest key. The row with the highest key is purged. Within seconds the node writes the list of
directories to its disk again, with that key as a zigzag varint.

With --control another row has a higher key.
"""

import struct
import time

import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish, wait_until
from support.purges import find_files

ROW_COUNT, BATCH_ROW_COUNT = 900_000, 50_000
PURGED_KEY = 0x7ABCDEF012345678
OTHER_KEY = PURGED_KEY + (2**56 if IS_CONTROL else -(2**56)) + 0x1111111111


def scatter_keys(indexes):
    products = np.asarray(indexes, np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    return (products >> np.uint64(3)).view(np.int64)


def build_rows(keys):
    return pa.table({"id": keys, "value": np.arange(len(keys))})


def encode_zigzag_varint(value):
    value, encoded = (value << 1) ^ (value >> 63), b""
    while value >= 128:
        encoded, value = encoded + bytes([value & 127 | 128]), value >> 7
    return encoded + bytes([value])


def find_files_with_key():
    patterns = [
        encode_zigzag_varint(PURGED_KEY),
        *(struct.pack(it, PURGED_KEY) for it in ["<q", ">q"]),
    ]
    return [path for it in patterns for path in find_files(cluster.caches[0]["data_dir"], it)]


def check_lookups():
    assert table.get(scatter_keys(np.arange(0, ROW_COUNT, 9000))).num_rows == 100


with Cluster(*SMALL_CLUSTER, "--memory-bytes", "192MiB", "--disk-bytes", "256MiB") as cluster:
    table = cluster.connect().create_table("t", build_rows(np.array([-1])), "id")
    for start in range(0, ROW_COUNT, BATCH_ROW_COUNT):
        keys = scatter_keys(np.arange(start, start + BATCH_ROW_COUNT))
        extreme_keys = [PURGED_KEY, OTHER_KEY] if start == 2 * BATCH_ROW_COUNT else []
        table.append(build_rows(np.append(keys, np.array(extreme_keys, np.int64))))
    for _ in range(8):
        check_lookups()
        time.sleep(1)
    table.delete([PURGED_KEY])
    table.purge()
    paths = wait_until(lambda: find_files_with_key() or time.sleep(1), 15) or []
    check_lookups()
finish(not paths, "no file of the cache node has the purged key", paths)
