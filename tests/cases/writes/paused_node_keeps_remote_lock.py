# load: timed
"""A streamed update on the second replica loses an attempt, and waits for its keys on the primary. Its
node is paused during that wait. The primary grants it the lock after the catalog has reported the node
as unreachable, and keeps the lock for 4 to 5 s. With --control the node is not paused.
"""

import os
import signal

from support.harness import IS_CONTROL, attempt, finish
from support.key_contention import ContendedCluster, set_store_latency

import pennon

with ContendedCluster() as cluster:
    _, holder = cluster.start_remote_wait()
    cluster.start_at(3.0, set_store_latency, cluster, 0).result()
    if not IS_CONTROL:
        os.kill(cluster.replica["pid"], signal.SIGSTOP)
    try:
        assert isinstance(holder.result(), pennon.CommitResult), holder.result()
        result, duration_s = attempt(lambda: cluster.update([7], 6))
    finally:
        os.kill(cluster.replica["pid"], signal.SIGCONT)
    finish(
        isinstance(result, pennon.CommitResult) and duration_s < 2,
        "an update of key 7 lands within 2 s",
        f"{result!r} after {duration_s:.1f} s",
    )
