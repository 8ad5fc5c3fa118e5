"""An append of a RecordBatchReader gets OutcomeUnknown while the cache node hangs. The call is
repeated as docs/clients.md says. It is acknowledged with a version and stores no row.
"""

import os
import signal

import pyarrow as pa
from support.harness import IS_CONTROL, Cluster, attempt, finish

import pennon

ROW_COUNT = 1000

with Cluster("--cache-nodes", 1) as cluster:
    database, rows, node = (
        cluster.connect(write_timeout_s=5),
        pa.table({"id": range(ROW_COUNT)}),
        cluster.caches[0],
    )
    table = database.create_table("memories", rows.schema, primary_key="id")
    data, transaction_id = (
        rows if IS_CONTROL else rows.to_reader(),
        database.create_transaction_id(),
    )
    os.kill(node["pid"], signal.SIGSTOP)
    first, _ = attempt(lambda: table.append(data, transaction_id=transaction_id))
    cluster.kill(node)
    cluster.start(node)
    assert isinstance(first, pennon.OutcomeUnknownError), first
    repeat, _ = attempt(lambda: table.append(data, transaction_id=transaction_id))
    row_count = table.describe().row_count
    finish(
        isinstance(repeat, pennon.PennonError) or row_count == ROW_COUNT,
        f"{ROW_COUNT} rows, or an error",
        f"{repeat!r:.50}, and {row_count} rows",
    )
