"""`pennon tables` exits with 1 and lists nothing if any table is dropped or overwritten meanwhile.

Trigger: a job overwrites one of 101 tables while the operator lists them.
Broken promise: cli.md (`tables` lists the tables), R6 (a read that an overwrite interrupts starts again).
Cause: `print_tables` in crates/pennon/src/admin/tables.rs gets each listed table's status by id, and
`try_collect` ends at the first `TableNotFound`.
`--control` appends instead.
"""

import threading

import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, finish

ROWS, LISTING_COUNT = pa.table({"id": [1]}), 200

with Deployment(3, 2, latency_ms=(1, 3)) as cluster:
    for index in range(101):
        cluster.post(f"table/t{index}/create", ROWS).raise_for_status()
    route, query = ("insert", {}) if IS_CONTROL else ("create", {"mode": "overwrite"})
    is_finished = threading.Event()

    def write_table():
        while not is_finished.wait(0.05):
            cluster.post(f"table/t99/{route}", ROWS, **query).raise_for_status()

    writer = threading.Thread(target=write_table)
    writer.start()
    results = [cluster.run_command("tables") for _ in range(LISTING_COUNT)]
    is_finished.set()
    writer.join()
errors = [output for status, output in results if status != 0]
finish(not errors, f"{LISTING_COUNT} listings succeed", f"{len(errors)} fail: {errors[:1]}")
