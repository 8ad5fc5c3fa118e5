"""An application that opens its table, and creates it if it is absent, keeps retrying while the
operator runs `pennon restore`. docs/catalog.md: no table can be created before the restore. The
create succeeds in the restore's 10 s wait, so the restore fails, as does each repeat, and after
creating the cluster again it succeeds with none of the old rows. --control has no application.
"""

import contextlib
import threading
import time

import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish

import pennon

TABLE_NAMES, ROW_COUNT = [f"t{index:03}" for index in range(100)], 10


def run_application():
    while not is_finished.wait(1):
        with contextlib.suppress(pennon.PennonError):
            try:
                return cluster.connect().open_table(TABLE_NAMES[0])
            except pennon.NotFoundError:
                return cluster.connect().create_table(
                    TABLE_NAMES[0], schema=pa.schema([("id", pa.int64())]), primary_key="id"
                )


def count_recovered_tables():
    database = cluster.connect()

    def count_rows(name):
        return database.open_table(name).get(keys=list(range(ROW_COUNT))).num_rows

    return sum(attempt(lambda: count_rows(name))[0] == ROW_COUNT for name in TABLE_NAMES)


def run_restore(label):
    status, output = cluster.run_command("restore")
    results.append(
        f"{label}: exit status {status}, {output[:60]!r}, {count_recovered_tables()} tables have their rows"
    )


with Deployment(cache_count=1, latency_ms=(5, 10)) as cluster:
    database = cluster.connect()
    for name in TABLE_NAMES:
        database.create_table(name, pa.table({"id": range(ROW_COUNT)}), primary_key="id")
    cluster.require_command("archive")
    cluster.recreate_cluster()
    is_finished, results = threading.Event(), []
    if not IS_CONTROL:
        threading.Thread(target=run_application, daemon=True).start()
    time.sleep(3)
    run_restore("restore")
    is_finished.set()
    is_right = count_recovered_tables() == len(TABLE_NAMES)
    if not is_right:
        run_restore("repeat")
        time.sleep(12)
        cluster.recreate_cluster()
        run_restore("restore into a third cluster")
    finish(
        is_right,
        f"restore recovers the rows of all {len(TABLE_NAMES)} tables",
        "\n          ".join(results),
    )
