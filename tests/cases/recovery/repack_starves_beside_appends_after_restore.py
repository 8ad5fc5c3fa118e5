"""Any time after `pennon restore`, a new repack of columns (500 MB) runs beside one client that appends a row every
200 ms. Its commit loses every race and fails with "Too many concurrent writers", although no write conflicts
with it. Timing decides whether it lands in the end.

Promises: B6, B11, L2, L11.
Cause: translate/repacked_columns.rs compares up to 1 GiB of values in the first attempt of the commit. An append
takes the version meanwhile, and Lance's backoff, a multiple of that attempt's duration, can exceed its retry
timeout. --control leaves the restore out.
"""

import os
import threading
import time

import numpy as np
import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish, format_result

ROW_COUNT, DIMENSION = 250_000, 512


def run_appends():
    while not stop_event.wait(0.2):
        append_times_s.append(attempt(lambda: table.append([{"id": -1}]))[1])


with Deployment(voter_count=1, cache_count=1) as cluster:
    os.environ.update({key.upper(): value for key, value in cluster.get_storage_options().items()})
    os.environ["AWS_ENDPOINT_URL"] = cluster.store["endpoint"]
    values = np.random.default_rng(0).random(ROW_COUNT * DIMENSION, dtype="f4")
    vectors = pa.FixedSizeListArray.from_arrays(values, DIMENSION)
    cluster.connect().create_table("t", pa.table({"id": range(ROW_COUNT), "vector": vectors}))
    cluster.require_command("archive")
    if not IS_CONTROL:
        cluster.recreate_cluster()
        cluster.require_command("restore")
    time.sleep(1.5)
    table = cluster.connect().open_table("t")
    dataset = table.snapshot().to_lance()
    dataset.add_columns({"extra": "id + 1"})
    stop_event, append_times_s = threading.Event(), []
    thread = threading.Thread(target=run_appends)
    options = {"scope": "repack_columns", "max_data_files_per_fragment": 1}
    with table.pause_compaction():
        thread.start()
        result, elapsed_s = attempt(lambda: dataset.optimize.compact_files(**options))
        stop_event.set()
        thread.join()
print(f"repack: {elapsed_s:.1f} s; slowest append: {max(append_times_s):.1f} s")
finish(getattr(result, "files_added", 0) > 0, "the repack lands", format_result(result))
