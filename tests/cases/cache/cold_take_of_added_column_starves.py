# load: heavy
"""Two clients take cold rows with an added column, beside three that keep missing in another table. A
take holds the memory of its rows while it queues for that of each file's records, and cannot wait for
more during its loads, so it fails until its timeout. With --control the column is in the first file.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, empty_caches, finish

ROW_COUNT, BATCH_ROW_COUNT, TAKE_ROW_COUNT = 6000, 500, 1000
CLIENT_COUNT, OTHER_CLIENT_COUNT = 2, 3
vectors = pa.FixedSizeListArray.from_arrays(
    np.random.default_rng(0).random(BATCH_ROW_COUNT * 8192, dtype=np.float32), 8192
)
is_finished = threading.Event()


def create_table(name, has_column):
    def build_rows(first_id):
        ids = np.arange(first_id, first_id + BATCH_ROW_COUNT)
        return pa.table(
            {"id": ids, "vector": vectors, **({"added": 2 * ids} if has_column else {})}
        )

    table = cluster.connect().create_table(name, build_rows(0))
    for first_id in range(BATCH_ROW_COUNT, ROW_COUNT, BATCH_ROW_COUNT):
        table.append(build_rows(first_id))
    if not has_column:
        table.snapshot().to_lance().add_columns({"added": "2 * id"})


def check_take(name, first_id):
    row_ids = list(range(first_id, first_id + TAKE_ROW_COUNT))
    table = cluster.connect(read_timeout_s=60).open_table(name)
    return attempt(lambda: table.take(row_ids)["added"].to_pylist() == [2 * it for it in row_ids])


def run_misses(first_id):
    while not is_finished.is_set():
        check_take("other", first_id)
        first_id = (first_id + TAKE_ROW_COUNT) % ROW_COUNT


with Cluster(*SMALL_CLUSTER, "--memory-bytes", "256MiB") as cluster:
    create_table("t", has_column=IS_CONTROL)
    create_table("other", has_column=True)
    empty_caches(cluster)
    first_ids = range(0, ROW_COUNT, TAKE_ROW_COUNT)
    with ThreadPoolExecutor(OTHER_CLIENT_COUNT + CLIENT_COUNT) as executor:
        misses = executor.map(run_misses, first_ids[:OTHER_CLIENT_COUNT])
        try:
            results = list(
                executor.map(lambda first_id: check_take("t", first_id), first_ids[:CLIENT_COUNT])
            )
        finally:
            is_finished.set()
        list(misses)
finish(
    all(result is True for result, _ in results),
    "every take returns its rows",
    "; ".join(f"{result!r} after {duration_s:.1f} s" for result, duration_s in results),
)
