"""Every row is cached, with little room to spare, and one of three cache nodes is cut off from the store
for over `replication_delay_s`. Its tables move to nodes that have no room for them, and evict cached rows.
To detect misses without timing them, the case then cuts off the other nodes too.
With --control no link is cut before that.
"""

import time

from support.full_cache import count_unreadable_tables, create_cached_tables
from support.harness import IS_CONTROL, finish
from support.network import RESET, start_cluster

with start_cluster(catalog={"replication_delay_s": 10}) as cluster:
    written_table = cluster.api.connect().create_table("written", [{"id": 0}])
    tables = create_cached_tables(cluster)
    if not IS_CONTROL:
        cluster.cut([cluster.get_primary("written")], [cluster.store], state=RESET)
    written_table.append([{"id": 1}])
    time.sleep(30)
    cluster.cut(cluster.caches, [cluster.store], state=RESET)
    unreadable_count = count_unreadable_tables(cluster, tables)
finish(unreadable_count == 0, "every table is read from the cache", f"{unreadable_count} are not")
