"""The monotonic and the wall clock of a table's primary jump ahead together, as when its virtual
machine's counter does. The jump starts a check of the time to live at once. If that check takes the
node's own estimate of catalog time, it deletes rows that have not expired.

With --control only the wall clock jumps.
"""

import time

from support.fault_cluster import start_fault_cluster
from support.harness import IS_CONTROL, finish, wait_until

TTL_S, JUMP_S = 600, 3600


def list_keys():
    return table.get(keys=[0, 1, 2])["id"].to_pylist()


with start_fault_cluster() as cluster:
    now_s = int(time.time())
    rows = [{"id": 0, "at": now_s - 2 * TTL_S}, {"id": 1, "at": now_s}, {"id": 2, "at": now_s}]
    table = cluster.api.connect().create_table("t", rows, primary_key="id")
    table.set_ttl("at", TTL_S)
    assert wait_until(lambda: list_keys() == [1, 2], 60), list_keys()
    for jump_count in range(1, 4):
        for node in cluster.caches:
            if IS_CONTROL:
                cluster.set_clock_offset([node], JUMP_S * jump_count)
            else:
                cluster.set_counter_offset(node, 1000 * JUMP_S * jump_count)
            time.sleep(2)
            list_keys()
    keys = list_keys()
finish(keys == [1, 2], [1, 2], keys)
