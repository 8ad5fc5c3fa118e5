"""24 clients each commit a Lance transaction with 1.6 MB of JSON to their own table, through an idle node of
128 MiB. The transport holds each message in the pool `large`, and each commit then waits for more memory than
the messages leave of it. None proceeds until a reservation times out after 10 s.

Promises: B6, M7. With --control they commit one after the other.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result

CLIENT_COUNT, MAX_ROUND_COUNT, RESERVATION_TIMEOUT_S = 24, 3, 10
PROPERTIES = {"notes": "\n" * 800_000}


def prepare_commit(name):
    table = cluster.connect().create_table(name, pa.table({"id": [0]}), "id")
    dataset = table.snapshot().to_lance()
    operation = lance.LanceOperation.Delete([], [dataset.get_fragments()[0].fragment_id], "true")
    transaction = lance.Transaction(dataset.version, operation, transaction_properties=PROPERTIES)
    return lambda: table.commit(transaction)


def run_round(round_index):
    """Returns whether all commits ended before a reservation could time out."""
    commits = [prepare_commit(f"t{round_index}_{index}") for index in range(CLIENT_COUNT)]
    started_at = time.monotonic()
    with ThreadPoolExecutor(1 if IS_CONTROL else CLIENT_COUNT) as pool:
        # The pause makes the messages arrive together.
        os.kill(cluster.caches[0]["pid"], signal.SIGSTOP)
        attempts = pool.map(attempt, commits)
        time.sleep(0.25)
        os.kill(cluster.caches[0]["pid"], signal.SIGCONT)
        errors = [format_result(result) for result, _ in attempts if not isinstance(result, int)]
    if errors:
        finish(False, "every commit lands", errors)
    durations_s.append(time.monotonic() - started_at)
    return durations_s[-1] < RESERVATION_TIMEOUT_S


with Cluster(*SMALL_CLUSTER, "--memory-bytes", "128MiB", "--disk-bytes", 0) as cluster:
    os.environ["AWS_ENDPOINT_URL"], durations_s = cluster.ready["store"]["endpoint"], []
    # A busy machine may delay a round, whereas the deadlock delays each one.
    has_passed = any(map(run_round, range(MAX_ROUND_COUNT)))
finish(has_passed, f"a round of under {RESERVATION_TIMEOUT_S} s", durations_s)
