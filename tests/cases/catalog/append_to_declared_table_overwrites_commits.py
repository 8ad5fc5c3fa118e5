"""A pylance write that starts on a declared table deletes the commits that land before its own.

Trigger: default settings and no fault. A slow `lance.write_dataset` starts while the table has no
version. Meanwhile another pylance job appends, which makes version 1, and a native client appends.
The slow job has `mode="append"` after a `declare`, or `mode="create"`, which declares the name itself.
`--control` gives the table an empty version 1 before the slow append.

Broken: B5, B6 and L6. Every write is acknowledged, and the head holds only the slow job's rows.

Cause: Lance finds no version, and prepares an Overwrite with `read_version` 0. At the commit it finds
the table, and stages that Overwrite on the head. `translate/permissions.rs` accepts it on any parent.
Plain Lance does the same in an empty directory. See also `stalled_lance_append_overwrites_table`.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, call_route, finish
from support.lance_clients import build_table_options, open_dataset

SCHEMA = pa.schema([("id", pa.int64())])
SLOW_IDS = [100, 101, 102, 103]


def find_lost_ids(cluster, mode):
    """The table is named `mode`."""
    database, acknowledged_ids = cluster.connect(), []
    if IS_CONTROL:
        database.create_table(mode, SCHEMA)
    elif mode == "append":
        call_route(cluster, "declare", name=mode)

    def append_other_rows():
        time.sleep(1)
        options = build_table_options(cluster, mode)
        lance.write_dataset(pa.table({"id": [1]}), mode="append", **options)
        database.open_table(mode).append([{"id": 2}])
        acknowledged_ids.extend([1, 2])

    def generate_batches():
        for row_id in SLOW_IDS:
            yield pa.record_batch({"id": [row_id]})
        ThreadPoolExecutor(1).submit(append_other_rows).result()

    reader = pa.RecordBatchReader.from_batches(SCHEMA, generate_batches())
    options = build_table_options(cluster, mode)
    result, _ = attempt(lambda: lance.write_dataset(reader, mode=mode, **options).version)
    assert acknowledged_ids, result
    if not isinstance(result, BaseException):
        acknowledged_ids += SLOW_IDS
    stored_ids = open_dataset(cluster, mode).to_table()["id"].to_pylist()
    return sorted(set(acknowledged_ids) - set(stored_ids))


with Cluster(*SMALL_CLUSTER) as cluster:
    os.environ["AWS_ENDPOINT_URL"] = cluster.ready["store"]["endpoint"]
    modes = ["append"] if IS_CONTROL else ["append", "create"]
    lost_ids = {mode: find_lost_ids(cluster, mode) for mode in modes}
    finish(not any(lost_ids.values()), "no acknowledged row is lost", f"lost ids: {lost_ids}")
