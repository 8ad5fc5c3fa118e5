"""A streamed update on the second replica loses an attempt, and waits for its keys on the primary while
it keeps them locked on its own node. A drain then makes the second replica the primary. An update on
the old primary, which holds one of those keys, loses an attempt too and waits for its keys on the new
one. Both wait for 120 s, and so does every later write of their keys. With --control no node is drained.
"""

from support.harness import IS_CONTROL, attempt, finish
from support.key_contention import ContendedCluster, set_store_latency

import pennon

with ContendedCluster() as cluster:
    cluster.start_remote_wait()
    # It lands at 3 s, so the holder of key 0 loses at 4 s.
    cluster.start_at(1.0, cluster.stream_update, [1000], 4)
    if not IS_CONTROL:
        cluster.start_at(2.6, cluster.cli, "drain", str(cluster.primary["id"]))
    cluster.start_at(6, set_store_latency, cluster, 0).result()
    cluster.update([1999], 5)
    result, duration_s = attempt(lambda: cluster.update([7], 6))
    finish(
        isinstance(result, pennon.CommitResult) and duration_s < 15,
        "an update of key 7 lands within 15 s, once the store has no latency",
        f"{result!r} after {duration_s:.1f} s",
    )
