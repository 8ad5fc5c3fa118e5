# expected-failure: race
"""A process forks while another thread's first `to_lance()` imports pylance.

The child connects again, and its `to_lance()` waits forever for the copied lock of that import.
--control forks before the thread starts.
"""

import faulthandler
import multiprocessing
import sys
import threading
import time

from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish


def read_in_child():
    faulthandler.dump_traceback_later(20, exit=True)
    assert cluster.connect().open_table("t").snapshot().to_lance().count_rows() == 1


with Cluster(*SMALL_CLUSTER) as cluster:
    snapshot = cluster.connect().create_table("t", [{"id": 1}], "id").snapshot()
    assert "lance" not in sys.modules
    thread = threading.Thread(target=snapshot.to_lance)
    child = multiprocessing.get_context("fork").Process(target=read_in_child)
    if IS_CONTROL:
        child.start()
    thread.start()
    while "lance" not in sys.modules and thread.is_alive():
        time.sleep(0.001)
    if not IS_CONTROL:
        child.start()
    thread.join()
    child.join()
finish(child.exitcode == 0, "the child reads its row", f"exit status {child.exitcode}")
