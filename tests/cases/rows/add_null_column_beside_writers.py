# needs: cluster
"""A nullable column without values is added, under pause_compaction, while 4 threads update rows.
It writes no data file, but conflicts with those updates.
"""

import threading
import time

import pyarrow as pa
from support.harness import exit_case

import pennon

ATTEMPT_COUNT = 20
table = pennon.connect().create_table(
    "memories", [{"id": key, "count": 0} for key in range(4)], primary_key="id"
)
table.snapshot().to_lance()
stop_event = threading.Event()


def run_writer(key):
    while not stop_event.is_set():
        table.update([{"id": key, "count": time.time_ns()}])


writers = [threading.Thread(target=run_writer, args=(key,)) for key in range(4)]
for writer in writers:
    writer.start()
time.sleep(0.5)
success_count = 0
for index in range(ATTEMPT_COUNT):
    try:
        with table.pause_compaction():
            table.snapshot().to_lance().add_columns(pa.field(f"column_{index}", pa.float32()))
        success_count += 1
    except Exception as error:
        print(type(error).__name__, str(error)[:120])
stop_event.set()
for writer in writers:
    writer.join()
print(
    f"expected {ATTEMPT_COUNT} of {ATTEMPT_COUNT} add_columns calls to commit, got {success_count}"
)
exit_case(has_failed=success_count < ATTEMPT_COUNT)
