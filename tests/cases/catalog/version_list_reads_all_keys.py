"""A list of about 350 versions of a table with batch commits times out, with no fault.

Trigger: 320 appends of 16,000 UUID keys, one for each archive interval, over the default store of
40 to 90 ms. The case shortens `archive_interval_ms` and `transaction_lifetime_s` only to save an hour.
Once the commits have left the catalog's memory, `list_versions(1000)` fails with `Unavailable` after
30 s, and pylance's `versions()` takes 47 s. The control has consecutive integer keys, and takes 0.8 s.
"""

import time
import uuid

import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish, format_result

COMMIT_COUNT, ROW_COUNT = 320, 16_000

with Deployment(catalog={"archive_interval_ms": 200, "transaction_lifetime_s": 10}) as cluster:
    schema = pa.schema([("id", pa.int64() if IS_CONTROL else pa.string())])
    table = cluster.connect().create_table("t", schema, primary_key="id")
    for start in range(0, COMMIT_COUNT * ROW_COUNT, ROW_COUNT):
        keys = [key if IS_CONTROL else str(uuid.uuid4()) for key in range(start, start + ROW_COUNT)]
        table.append(pa.table({"id": keys}))
        time.sleep(0.2)
    time.sleep(15)
    calls = {
        "list_versions": lambda: len(table.list_versions(1000)),
        "pylance versions": lambda: len(table.snapshot().to_lance().versions()),
    }
    results = []
    for name, call in calls.items():
        result, duration_s = attempt(call)
        results.append(result)
        print(f"{name}: {duration_s:.1f} s, {format_result(result)}", flush=True)
    failure_count = sum(isinstance(result, BaseException) for result in results)
    finish(failure_count == 0, "every listing succeeds", f"{failure_count} of {len(calls)} failed")
