# load: heavy
"""A large table is read while it is uncached and the catalog splits it into shards, which changes the
primary of some rows. A drop and an undrop cause that state. Two nodes then join each other's delegated
loads, and a `get` waits for 20 s while all nodes are idle. It is a race, so the round is repeated.
With --control the table is not dropped.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from support.harness import IS_CONTROL, attempt, finish
from support.placement_changes import (
    ShardedCluster,
    build_rows,
    draw_indexes,
    format_keys,
    generator,
)

DURATION_S = int(os.environ.get("DURATION_S", 60))

with ShardedCluster() as cluster, ThreadPoolExecutor(1) as executor:
    database = cluster.connect()
    cluster.create_sharded_table(database)
    stall, round_count, deadline = None, 0, time.time() + DURATION_S
    while time.time() < deadline and not stall:
        round_count += 1
        if not IS_CONTROL:
            database.drop_table("t")
            database.undrop_table("t")
        table = database.open_table("t")
        for _ in range(3):
            rows = build_rows(draw_indexes(generator.choice([10, 3000, 20_000])))
            attempt(lambda: table.upsert(rows))
            attempt(lambda: table.delete(format_keys(draw_indexes(100))))
            keys = format_keys(draw_indexes(10_000))
            stall = stall or cluster.find_stall({"get": executor.submit(table.get, keys)})
        time.sleep(0.5)
finish(stall is None, "no get waits on idle nodes", f"{stall}, after {round_count} rounds")
