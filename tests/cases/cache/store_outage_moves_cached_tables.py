"""The whole store fails, and one cache node loses it some seconds before the others. Every row is cached,
with no room for two copies. That node's tables get cold primaries, so their takes wait for the store.
With --control all nodes lose the store at the same time.
"""

import threading
import time

from support.full_cache import count_unreadable_tables, create_cached_tables
from support.harness import IS_CONTROL, attempt, finish
from support.network import RESET, require_condition, start_cluster


def append_rows(table):
    while not is_done.wait(0.5):
        attempt(lambda: table.append([{"id": 1}]))


with start_cluster(store_latency_ms=(40, 90)) as cluster:
    is_done = threading.Event()
    for index in range(6):
        table = cluster.api.connect().create_table(f"written{index}", [{"id": 0}])
        threading.Thread(target=append_rows, args=[table], daemon=True).start()
    tables = create_cached_tables(cluster)
    if not IS_CONTROL:
        node = cluster.get_primary("written0")
        cluster.cut([node], [cluster.store], state=RESET)
        require_condition(lambda: cluster.get_primary("written0") is not node, "it has noticed")
        time.sleep(3.2)
    cluster.cut([*cluster.caches, *cluster.voters], [cluster.store], state=RESET)
    time.sleep(20)
    unreadable_count = count_unreadable_tables(cluster, tables)
    is_done.set()
finish(unreadable_count == 0, "every table is read from the cache", f"{unreadable_count} are not")
