# load: timed
"""A table with a time to live has 600 archive intervals, each with an upsert and an index commit, as
100 minutes beside an indexer would leave. A rollback over them reads the archived deltas one after
another, at 90 ms each. The commit lock ends meanwhile, a writer of two commits a second takes the
version, and the rollback fails after 30 s. The control ends the time to live first.
"""

import threading
import time
import uuid

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.key_contention import set_store_latency
from support.lance_clients import open_dataset

INTERVAL_COUNT, ROW_COUNT = 600, 4000
SHORT_HISTORY = ["--cache-set=history_s=3", "--catalog-set=transaction_lifetime_s=10"]


def write_rows():
    while not is_done.wait(0.5):
        table.upsert(rows.slice(0, 1))


with Cluster(*SMALL_CLUSTER, *SHORT_HISTORY) as cluster:
    keys = [uuid.uuid4().hex for _ in range(ROW_COUNT)]
    rows = pa.table({"id": keys, "accessed_at": [int(time.time())] * ROW_COUNT})
    table = cluster.connect().create_table("t", rows, primary_key="id")
    table.set_ttl("accessed_at", 86_400)
    for interval_index in range(INTERVAL_COUNT):
        table.upsert(rows)
        table.create_index("id", "BTREE", name=f"index_{interval_index % 7}")
        cluster.cli("archive").check_returncode()
    set_store_latency(cluster, 0.09)
    time.sleep(15)  # The deltas leave memory.
    if IS_CONTROL:
        table.set_ttl(None)
    is_done = threading.Event()
    writer = threading.Thread(target=write_rows)
    writer.start()
    outcomes = []
    while len(outcomes) < 2 and (not outcomes or outcomes[-1][0] is not None):
        outcomes.append(attempt(lambda: open_dataset(cluster, version=1).restore()))
    is_done.set()
    writer.join()
finish(
    outcomes[0][0] is None,
    "the first rollback lands",
    [f"{format_result(result)[:120]} after {duration_s:.1f} s" for result, duration_s in outcomes],
)
