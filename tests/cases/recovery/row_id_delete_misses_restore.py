"""An acknowledged delete by row id lands after a restore, and leaves its row live.

Promise: W6 and docs/writes.md: "Delete by row id: deletes the live rows", a write without a base
version "applies to whatever the table holds when it lands", and a restore "conflicts with every
write of keys or row ids whose base version is older".
Trigger: no fault. A row is deleted. Clients repeat `delete(row_ids=[id])` while pylance restores a
version that has the row. A delete gets a version above the restore's, and the row is live in it.
That holds with and without a base version, on keyed and keyless tables.
`--control` deletes by key, whose absent keys count as written.
"""

import contextlib
import threading
import time

import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, Cluster, finish

import pennon

ROUND_COUNT, THREAD_COUNT = 15, 4


def run_round(table, has_base_version):
    selector = {"keys": [3]} if IS_CONTROL else {"row_ids": [3]}
    base_version = table.delete(**selector).version
    options = {"base_version": base_version} if has_base_version else {}
    dataset, versions, stop_event = table.snapshot(1).to_lance(), [], threading.Event()

    def delete_row():
        while not stop_event.is_set():
            with contextlib.suppress(pennon.ConflictError):
                versions.append(table.delete(**selector, **options).version)
            time.sleep(0.01)

    threads = [threading.Thread(target=delete_row) for _ in range(THREAD_COUNT)]
    for thread in threads:
        thread.start()
    try:
        dataset.restore()
    finally:
        stop_event.set()
        for thread in threads:
            thread.join()
    return [
        f"base {options.get('base_version')}, restore {dataset.version}, delete {version}: row 3 is live"
        for version in versions
        if version > dataset.version and table.snapshot(version).take([3]).num_rows
    ]


with Cluster("--catalog-nodes", 3, "--cache-nodes", 3, *FAST_STORE) as cluster:
    table = cluster.connect().create_table("t", pa.table({"id": range(10)}), "id")
    failures = [
        failure
        for has_base_version in (True, False)
        for _ in range(ROUND_COUNT)
        for failure in run_round(table, has_base_version)[:1]
    ]
    finish(
        not failures,
        "the row is absent in the version of each acknowledged delete",
        f"{len(failures)} of {2 * ROUND_COUNT} rounds failed: {failures[:2] + failures[-2:]}",
    )
