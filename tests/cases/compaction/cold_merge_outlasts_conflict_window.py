"""A cold merge of many small upserts outlasts the conflict window, and is repeated for ever.

Trigger: small upserts of random keys accumulate under `pause_compaction()`, as during an index
build. The cache node restarts, so they are not cached, and the table keeps taking commits.

Broken promises: W17, and "a table that has fallen behind catches up" (docs/writes.md). The fragments
and their shared objects stay, and the node reads the store without end.

Cause: a merge reads its rows in the order of their ids, and `StoreRows` discards its buffers at 1/12
of the pool `merges` (jobs/compaction/store_rows.rs), so it reads each source once for each row. Up to
about 8 rows a source, `is_wasteful` stays false. `resolve_compaction` (pennon-core/src/resolve.rs)
then refuses the output with `Expired`, because its read version is over `transaction_lifetime_s` old.
The planner chooses the same sources again, and never fewer.

For speed, the case sets `transaction_lifetime_s` to 20 on a default node. `--default-window` keeps
120 s, on a node of 512 MiB, and takes 7 minutes. `--control` leaves out the restart.
"""

import os
import random
import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from support.deployment import Deployment

HAS_DEFAULT_WINDOW = "--default-window" in sys.argv
KEY_COUNT, UPSERT_COUNT = 300_000, 4000 if HAS_DEFAULT_WINDOW else 1500
VALUE_BYTES = 200 if HAS_DEFAULT_WINDOW else 2000


def build_rows(keys, value_bytes):
    return pa.table({"id": keys, "payload": [os.urandom(value_bytes) for _ in keys]})


cache = {"log_filter": "warn,pennon_server::runtime::failures=debug"}
catalog = {"transaction_lifetime_s": 20}
if HAS_DEFAULT_WINDOW:
    cache["memory_bytes"], catalog, VALUE_BYTES = 512 << 20, {}, 400
with Deployment(1, 1, catalog=catalog, cache=cache) as cluster:
    os.environ["AWS_ENDPOINT_URL"] = cluster.store["endpoint"]
    table = cluster.connect().create_table("t", build_rows(range(KEY_COUNT), 8), "id")

    def upsert_rows(_):
        table.upsert(build_rows(random.sample(range(KEY_COUNT), 8), VALUE_BYTES))

    with table.pause_compaction(), ThreadPoolExecutor(64) as pool:
        list(pool.map(upsert_rows, range(UPSERT_COUNT)))
        if "--control" not in sys.argv:
            cluster.stop(*cluster.caches)
            cluster.start(*cluster.caches)
            cluster.require_ready()
    started_at = time.monotonic()
    while (fragment_count := table.describe().fragment_count) > UPSERT_COUNT // 2:
        table.upsert(build_rows([KEY_COUNT], 8))
        time.sleep(0.5)
        elapsed_s = time.monotonic() - started_at
        failures = re.findall("the compaction read .*", cluster.read_log(cluster.caches[0]))
        if len(failures) >= 2:
            print(f"{fragment_count} fragments after {elapsed_s:.0f} s:", *failures, sep="\n")
            sys.exit(3)
        assert elapsed_s < 900, "no merge has finished"
    print(f"{fragment_count} fragments after {time.monotonic() - started_at:.0f} s")
