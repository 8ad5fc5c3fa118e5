"""An overwrite drops the primary key that a simultaneous Lance commit has declared.

Trigger: pylance's `update_field_metadata` declares the key while a keyless `create?mode=overwrite` runs, with voters
whose fsync takes 20 ms. `--control` runs them one after the other.

Broken: R6, and catalog.md (the overwrite gets `Conflict`). Both succeed, and the table accepts a repeated key.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from support.fault_cluster import start_fault_cluster
from support.harness import IS_CONTROL, attempt, finish
from support.lance_clients import KEY_METADATA

ROWS = pa.table({"id": [1]}, pa.schema([pa.field("id", pa.int64(), nullable=False)]))

with start_fault_cluster() as cluster, ThreadPoolExecutor() as pool:
    api, success_count, failure_count = cluster.api, 0, 0
    os.environ["AWS_ENDPOINT_URL"] = api.store_url
    cluster.set_sync_latency(cluster.voters, int(os.environ.get("SYNC_LATENCY_MS", 20)))
    delay_s = 0.0
    for name in [f"t{index}" for index in range(40)]:
        api.post(f"{name}/create", ROWS)
        dataset = api.open_lance(name)

        def declare_key():
            time.sleep(max(delay_s, 0))
            dataset.update_field_metadata({"id": KEY_METADATA})

        future = pool.submit(declare_key)
        future.result() if IS_CONTROL else time.sleep(max(-delay_s, 0))
        result, _ = attempt(lambda: api.post(f"{name}/create", ROWS, mode="overwrite"))
        if future.exception():
            delay_s -= 0.005
        elif isinstance(result, Exception):
            delay_s += 0.005
        else:
            result, _ = attempt(lambda: api.post(f"{name}/insert", ROWS))
            success_count += 1
            failure_count += not isinstance(result, Exception)
finish(
    not failure_count,
    "no repeated id lands",
    f"it lands in {failure_count} of {success_count} tables",
)
