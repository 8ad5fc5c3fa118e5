# load: timed
"""A streamed update on the second replica loses an attempt, and waits for its keys on the primary. Its
client closes the connection during that wait. The primary later grants the lock to the stopped write,
and keeps it for 4 to 5 s. With --control the client keeps its connection.
"""

import time

import requests
from support.harness import IS_CONTROL, attempt, finish
from support.key_contention import TIMEOUT_S, ContendedCluster, set_store_latency

import pennon

with ContendedCluster() as cluster:
    stream, holder = cluster.start_remote_wait(TIMEOUT_S if IS_CONTROL else 2.6)
    cluster.start_at(3.2, set_store_latency, cluster, 0)
    assert isinstance(holder.result(), pennon.CommitResult), holder.result()
    assert IS_CONTROL or isinstance(stream.result(), requests.Timeout), stream.result()
    time.sleep(0.5)
    result, duration_s = attempt(lambda: cluster.update([7], 6))
    finish(
        isinstance(result, pennon.CommitResult) and duration_s < 2,
        "an update of key 7 lands within 2 s, since no running write has that key",
        f"{result!r} after {duration_s:.1f} s",
    )
