# load: heavy
"""A pylance delete whose predicate takes about 10 s runs beside 100 native appends a second to
other fragments. Every attempt conflicts, also with a raised `retry_timeout`, although no commit
touches its row. With --control there are 5 appends a second, so it sees no gap.
"""

import datetime
import threading

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import open_dataset

TARGET_DURATION_S, APPEND_INTERVAL_S = 10, 0.2 if IS_CONTROL else 0.01


def build_predicate(repeat_count):
    """Matches the row with id 7, in a time that is proportional to `repeat_count`."""
    return f"id + length(md5(repeat(text, {repeat_count}))) = 39"


def append_until(table, is_done):
    while not is_done.wait(APPEND_INTERVAL_S):
        table.append([{"id": -1, "text": ""}])


with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table(
        "t", pa.table({"id": range(1_000_000), "text": [f"{key:020}" for key in range(1_000_000)]})
    )
    _, duration_s = attempt(lambda: open_dataset(cluster).count_rows(build_predicate(100)))
    predicate, is_done = (
        build_predicate(int(100 * TARGET_DURATION_S / duration_s)),
        threading.Event(),
    )
    appender = threading.Thread(target=append_until, args=(table, is_done))
    with table.pause_compaction():
        appender.start()
        result, duration_s = attempt(
            lambda: open_dataset(cluster).delete(
                predicate, retry_timeout=datetime.timedelta(seconds=140)
            )
        )
        is_done.set()
        appender.join()
finish(
    result == {"num_deleted_rows": 1},
    "the delete removes 1 row",
    f"after {duration_s:.0f} s: {format_result(result)}",
)
