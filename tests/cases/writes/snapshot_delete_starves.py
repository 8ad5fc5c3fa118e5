# load: timed
"""64 threads increment one row. Another takes a snapshot, reads the row, deletes it through the snapshot
by row id or by a filter, and repeats that after each conflict. Its retry gets no priority over the
increments, so it loses for as long as they go on. With --control it deletes by key.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support.harness import IS_CONTROL, Cluster, attempt, finish

import pennon

THREAD_COUNT, TIMEOUT_S, MAX_CONFLICT_COUNT = 64, 30, 10
DELETES = {
    "row id": lambda snapshot, row_ids: snapshot.delete(row_ids=row_ids),
    "filter": lambda snapshot, _: snapshot.delete(where="id = 7"),
}


def count_conflicts(cluster, name, delete_rows):
    rows = [{"id": key, "hit_count": 0} for key in range(10)]
    table, is_stopped = cluster.connect().create_table(name, rows, "id"), threading.Event()

    def increment_row():
        writer = cluster.connect().open_table(name)
        while not is_stopped.is_set():
            writer.increment([{"id": 7, "hit_count": 1}])

    def delete_row():
        snapshot = table.snapshot()
        row_ids = snapshot.get([7], with_row_id=True)["_rowid"]
        time.sleep(0.04)
        return snapshot.delete(keys=[7]) if IS_CONTROL else delete_rows(snapshot, row_ids)

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        for _ in range(THREAD_COUNT):
            executor.submit(increment_row)
        time.sleep(1)
        deadline, conflict_count = time.time() + TIMEOUT_S, 0
        while isinstance(result := attempt(delete_row)[0], pennon.ConflictError):
            conflict_count += 1
            if time.time() > deadline:
                break
        is_stopped.set()
    assert isinstance(result, (pennon.CommitResult, pennon.ConflictError)), result
    return conflict_count if isinstance(result, pennon.CommitResult) else float("inf")


with Cluster("--catalog-nodes", 1, "--cache-nodes", 1) as cluster:
    counts = {
        kind: count_conflicts(cluster, f"t{index}", delete_rows)
        for index, (kind, delete_rows) in enumerate(DELETES.items())
    }
finish(
    max(counts.values()) <= MAX_CONFLICT_COUNT,
    f"each delete lands after at most {MAX_CONFLICT_COUNT} conflicts",
    counts,
)
