"""One client retries a rejected upsert every 20 ms through the same snapshot, so it can never win.
Another upserts that key. Each retry reserves the oldest position in the queue again, so the idle
key admits no write. The control retries every 150 ms.
"""

import threading
import time

from support.harness import IS_CONTROL, Cluster, attempt, finish

RETRY_DELAY_S = 0.15 if IS_CONTROL else 0.02

with Cluster() as cluster:
    table = cluster.connect(write_timeout_s=15).create_table(
        "memories", [{"id": 7, "count": 0}], "id"
    )
    stale_snapshot, is_stopped = (
        cluster.connect().open_table("memories").snapshot(),
        threading.Event(),
    )
    table.upsert([{"id": 7, "count": 1}])

    def retry_upsert():
        while not is_stopped.wait(RETRY_DELAY_S):
            attempt(lambda: stale_snapshot.upsert([{"id": 7, "count": 2}]))

    thread = threading.Thread(target=retry_upsert)
    thread.start()
    time.sleep(1)
    result, elapsed_s = attempt(lambda: table.upsert([{"id": 7, "count": 3}]))
    is_stopped.set()
    thread.join()
    finish(
        elapsed_s < 5 and not isinstance(result, Exception),
        "the upsert lands within 5 s",
        f"after {elapsed_s:.1f} s: {result!r:.100}",
    )
