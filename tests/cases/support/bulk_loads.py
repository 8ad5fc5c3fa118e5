"""Commits of many keys, and an archive that cannot take them."""

import os

import numpy as np
import pyarrow as pa


def generate_keys(key_count, key_bytes):
    offsets = pa.py_buffer(np.arange(key_count + 1, dtype=np.int32) * key_bytes)
    data = pa.py_buffer(os.urandom(key_count * key_bytes // 2).hex().encode())
    return pa.Array.from_buffers(pa.string(), key_count, [None, offsets, data])


def refuse_archive_upload(method, path, *_):
    """An `intercept` for a `StoreProxy`."""
    if method in ("PUT", "POST") and "_pennon/archive/" in path:
        return 503, [], b"<Error><Code>SlowDown</Code></Error>"
