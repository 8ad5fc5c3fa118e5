"""A forked child that connects again hangs forever in its first `Snapshot.get`.

Threads of the parent run the same call, and the fork copies the held lock of a `cached_property`.
With --control they call `take`, which reads no such property.
"""

import faulthandler
import multiprocessing
import threading

from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish

CHILD_COUNT = 40


def read_in_parent():
    while not is_stopped.is_set():
        snapshot = table.snapshot()
        snapshot.take([0]) if IS_CONTROL else snapshot.get([1])


def read_in_child():
    faulthandler.dump_traceback_later(20, exit=True)
    snapshot = cluster.connect(read_timeout_s=10).open_table("t").snapshot()
    assert snapshot.get([1]).num_rows == 1


with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("t", [{"id": 1}], "id")
    table.snapshot().get([1])  # Completes lazy imports before the first fork.
    is_stopped = threading.Event()
    threads = [threading.Thread(target=read_in_parent) for _ in range(4)]
    context = multiprocessing.get_context("fork")
    children = [context.Process(target=read_in_child) for _ in range(CHILD_COUNT)]
    for worker in threads + children:
        worker.start()
        is_stopped.wait(0.02)
    is_stopped.set()
    for worker in threads + children:
        worker.join()
    hung_count = sum(child.exitcode != 0 for child in children)
    finish(hung_count == 0, "every child reads its row", f"{hung_count} of {CHILD_COUNT} hung")
