"""Without the ownership lease, a commit is not refused: it gets `OutcomeUnknown` after 5 s.
docs/guarantees.md: if no voter can reach the store, "Commits are refused after at most 8 s." The
leader refuses each attempt after 1 s, but the cache node retries until its own timeout interrupts
an attempt. The message then names neither the store nor the lease.
"""

import time
from collections import Counter

import pyarrow as pa
from support.harness import exit_case
from support.network import RESET, RestError, start_cluster

with start_cluster() as cluster:
    cluster.api.connect().create_table("t", [{"id": 0}], "id")
    cluster.cut(cluster.voters, [cluster.store], RESET)
    time.sleep(10)
    outcomes = Counter()
    for key in range(1, 5):
        try:
            cluster.api.post("t/insert", pa.table({"id": [key]}))
            outcomes["ok"] += 1
        except RestError as error:
            print(error)
            outcomes[error.kind] += 1
    print(f"expected {{'Unavailable': 4}}, got {dict(outcomes)}")
    exit_case(has_failed=outcomes["Unavailable"] != 4)
