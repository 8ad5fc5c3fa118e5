# load: heavy
"""A large delete by row id never lands if one of its ids is absent, other commits go on, and the node's
history is shorter than the delete's lookups. Every attempt gets "version N expired while the write
read it", and the client gets OutcomeUnknown after 60 s.

Promises: W7 (a write without a base version lands), B6, docs/writes.md ("An absent row id is no
error"; `history_s` and a node's memory do not shorten the conflict window).
Trigger: no fault. `history_s = 1`; a node that is short of memory lowers the default to 2 s itself.
With --control every id is live.
"""

import threading

import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish, format_result

ROW_COUNT = 1_000_000


def append_rows():
    index = 0
    while not stop_event.is_set():
        index += 1
        table.append([{"id": f"new-{index}"}])


with Deployment(1, 1, cache={"history_s": 1}) as cluster:
    rows = pa.table({"id": [f"{index:036d}" for index in range(ROW_COUNT)]})
    table = cluster.connect().create_table("t", rows, "id")
    table.delete(row_ids=[0])
    stop_event, thread = threading.Event(), threading.Thread(target=append_rows)
    thread.start()
    row_ids = list(range(1 if IS_CONTROL else 0, ROW_COUNT))
    result, duration_s = attempt(lambda: table.delete(row_ids=row_ids))
    stop_event.set()
    thread.join()
finish(
    not isinstance(result, Exception),
    "the delete lands",
    f"{format_result(result)} after {duration_s:.0f} s",
)
