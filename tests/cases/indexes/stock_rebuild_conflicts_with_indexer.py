# needs: cluster
"""A Lance client replaces an index without a lease, after the indexer has added a segment to it."""

import os
import subprocess
import sys
import time

from support.harness import attempt, finish

import pennon

table = pennon.connect().create_table("t", [{"id": key} for key in range(2000)])
table.snapshot().to_lance().create_scalar_index("id", "BTREE")
table.append([{"id": key} for key in range(2000, 3000)])
dataset = table.snapshot().to_lance()
indexer = subprocess.Popen([os.environ["PENNON_BINARY"], "indexer", "--python", sys.executable])
try:
    deadline = time.monotonic() + 90
    while table.list_indexes()[0].unindexed_row_count:
        assert time.monotonic() < deadline, "the indexer has added no segment"
        time.sleep(0.1)
    error, _ = attempt(lambda: dataset.create_scalar_index("id", "BTREE", replace=True))
finally:
    indexer.kill()
segment_count = table.list_indexes()[0].segment_count
finish(
    not isinstance(error, Exception) and segment_count == 1,
    "the rebuild commits, as the only segment",
    (error, segment_count),
)
