"""A client takes a snapshot. Another changes one key, and then commits 440 MB of other keys. The
snapshot's upsert of the changed key never gets its `Conflict`: the check against the archive
outlasts the cache node's request timeout, and each retry starts it again.
"""

import os

import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, Cluster, attempt, finish, format_result

import pennon

KEY_COUNT, KEY_BYTES, COMMIT_COUNT = 100_000, 200, 2 if IS_CONTROL else 22


def generate_keys():
    offsets = pa.py_buffer(np.arange(KEY_COUNT + 1, dtype=np.int32) * KEY_BYTES)
    data = pa.py_buffer(os.urandom(KEY_COUNT * KEY_BYTES // 2).hex().encode())
    return pa.Array.from_buffers(pa.string(), KEY_COUNT, [None, offsets, data])


# The base version must stay in the conflict window on a slow machine.
LIFETIME_SETTING = "--catalog-set=transaction_lifetime_s=600"
with Cluster("--catalog-nodes", 1, "--cache-nodes", 1, LIFETIME_SETTING) as cluster:
    table = cluster.connect().create_table("t", [{"id": "a", "count": 0}], primary_key="id")
    snapshot = cluster.connect(write_timeout_s=90).open_table("t").snapshot()
    table.upsert([{"id": "a", "count": 1}])
    for _ in range(COMMIT_COUNT):
        table.delete(keys=generate_keys())
    assert cluster.cli("archive").returncode == 0
    result, duration_s = attempt(lambda: snapshot.upsert([{"id": "a", "count": 2}]))
    finish(
        isinstance(result, pennon.ConflictError) and result.winning_version == 2,
        "a conflict with version 2",
        f"{format_result(result)}, after {duration_s:.1f} s",
    )
