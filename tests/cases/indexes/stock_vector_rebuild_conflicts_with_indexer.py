# expected-failure: strict
# needs: cluster
"""A Lance client replaces a vector index without a lease, after the indexer has added a segment to it.

Cause: Lance finds a conflict between two commits to one index name. If the listing omits the indexer's,
as it does for other types, Lance panics over the overlap of that segment and its own.
"""

import os
import subprocess
import sys

from support.harness import attempt, finish, wait_until

import pennon


def build_rows(keys):
    return [{"id": key, "vector": [float(key), 1.0]} for key in keys]


table = pennon.connect().create_table("t", build_rows(range(2000)))
table.snapshot().to_lance().create_index("vector", "IVF_FLAT", num_partitions=2)
table.append(build_rows(range(2000, 3000)))
dataset = table.snapshot().to_lance()
indexer = subprocess.Popen([os.environ["PENNON_BINARY"], "indexer", "--python", sys.executable])
try:
    assert wait_until(lambda: not table.list_indexes()[0].unindexed_row_count, 90), "no segment"
    error, _ = attempt(
        lambda: dataset.create_index("vector", "IVF_FLAT", num_partitions=2, replace=True)
    )
finally:
    indexer.kill()
assert not isinstance(error, Exception) or "conflict" in str(error), error
finish(not isinstance(error, Exception), "the rebuild commits", error)
