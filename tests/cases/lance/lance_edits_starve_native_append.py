# load: heavy
"""24 pylance jobs each update one column in their own fragment. A native append of a new key must
land, but all of its 32 attempts lose to those commits. The control has one job.
"""

import threading
import time

import pyarrow as pa
from support.harness import IS_CONTROL, Cluster, attempt, finish

JOB_COUNT, APPEND_COUNT, FRAGMENT_ROW_COUNT = 1 if IS_CONTROL else 24, 4, 100

with Cluster() as cluster:
    schema = pa.schema([("id", pa.int64()), ("score", pa.int64()), ("text", pa.string())])
    table, is_stopped, job_results = (
        cluster.connect().create_table("memories", schema, "id"),
        threading.Event(),
        [],
    )

    def update_scores(job_index):
        while not is_stopped.is_set():
            dataset = table.snapshot().to_lance()
            scores = pa.table(
                [[job_index * FRAGMENT_ROW_COUNT], [len(job_results)]],
                schema=dataset.schema.remove(2),
            )
            builder = (
                dataset.merge_insert("id").when_matched_update_all().write_mode("rewrite_columns")
            )
            job_results.append(attempt(lambda: builder.execute(scores))[0])

    with table.pause_compaction():
        for first_key in range(0, JOB_COUNT * FRAGMENT_ROW_COUNT, FRAGMENT_ROW_COUNT):
            table.append(pa.table({"id": range(first_key, first_key + FRAGMENT_ROW_COUNT)}))
        threads = [
            threading.Thread(target=update_scores, args=[index]) for index in range(JOB_COUNT)
        ]
        for thread in threads:
            thread.start()
        time.sleep(5)
        failure_count = 0
        for index in range(APPEND_COUNT):
            result, elapsed_s = attempt(lambda: table.append([{"id": -1 - index}]))
            print(f"{elapsed_s:.1f} s: {result!r}")
            failure_count += isinstance(result, Exception)
        is_stopped.set()
        for thread in threads:
            thread.join()
    print(
        f"{len(job_results)} pylance edits, errors:",
        [result for result in job_results if isinstance(result, Exception)][:2],
    )
    finish(
        failure_count == 0,
        "every append lands",
        f"{failure_count} of {APPEND_COUNT} appends failed",
    )
