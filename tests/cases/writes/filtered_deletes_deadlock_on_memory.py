# load: timed
"""Two deletes by filter that share ten rows deadlock beside edits. One has lost its first attempt,
keeps its key locks and waits for memory again. The other holds that memory while it waits for those
locks. Each cycle lasts for the memory timeout of 10 s, and the client's repeats form the next one.
With --control nothing edits the rows.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, Cluster, attempt, finish, format_result

DELETE_COUNT, ROWS_PER_DELETE, TIMEOUT_S = 2, 900_000, 40
SIZES = ["--memory-bytes", "256MiB", "--disk-bytes", "512MiB"]

with Cluster("--catalog-nodes", 1, "--cache-nodes", 1, *SIZES) as cluster:
    keys = np.arange(DELETE_COUNT * ROWS_PER_DELETE)
    rows = pa.table({"id": keys, "count": np.zeros_like(keys), "part": keys % DELETE_COUNT})
    table = cluster.connect(write_timeout_s=TIMEOUT_S).create_table("t", rows, "id")
    is_stopped = threading.Event()

    def edit_rows():
        amounts = [{"id": 100 + part, "count": 1} for part in range(DELETE_COUNT)]
        while not (IS_CONTROL or is_stopped.is_set()):
            attempt(lambda: table.increment(amounts))

    def delete_part(part):
        return attempt(lambda: table.delete(where=f"part = {part} OR id < 10").version)

    with ThreadPoolExecutor(DELETE_COUNT + 1) as executor:
        executor.submit(edit_rows)
        outcomes = list(executor.map(delete_part, range(DELETE_COUNT)))
        is_stopped.set()

errors = [result for result, _ in outcomes if isinstance(result, Exception)]
finish(
    not errors,
    f"all {DELETE_COUNT} deletes land within {TIMEOUT_S} s",
    f"they took {[round(it[1], 1) for it in outcomes]} s, and {len(errors)} failed: "
    f"{[format_result(error) for error in errors[:1]]}",
)
