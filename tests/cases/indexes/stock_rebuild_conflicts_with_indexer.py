# expected-failure: strict
# needs: cluster
"""A Lance client replaces an index without a lease, after the indexer has added a segment to it.

Cause: Lance finds a conflict between two commits to one index name. Hiding the indexer's commit
would leave its segment beside the new one, and searches would return rows twice.
"""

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
finish(not isinstance(error, Exception), "the rebuild commits", error)
