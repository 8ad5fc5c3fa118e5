"""Three tables overfill a cache node, so the planner moves new tables to the others. One of those
restarts empty while a client creates several tables a second. It has nothing else to warm, so
`/ready` must not wait for `warming_timeout_s`. With --control no table is created.
"""

import itertools
import json
import math
import time
from collections import Counter

from support.harness import IS_CONTROL, finish
from support.network import require_condition, start_cluster
from support.vectors import BATCH_ROW_COUNT, build_rows

# The disk tier gives a constant capacity of about 87 MB. A table takes 38% of it: too little to be
# split, too much for a node to hold three, and seven of them leave no room for a second copy.
CACHE_CONFIG = {"memory_bytes": 160 << 20, "disk_bytes": 103 << 20, "warming_timeout_s": 40}
LARGE_TABLE_COUNT, ROW_COUNT = 7, 10_800


def create_large_table(database, name):
    table = database.create_table(name, build_rows(0))
    for first_id in range(BATCH_ROW_COUNT, ROW_COUNT, BATCH_ROW_COUNT):
        table.append(build_rows(first_id).slice(0, ROW_COUNT - first_id))


def list_holder_ids(name):
    """The node of each copy of each shard, including those that are being warmed."""
    return [
        copy["node_id"] for copy in json.loads(cluster.run_command("placement", name, "--json"))
    ]


def find_overfilled_node_id():
    holder_ids = [list_holder_ids(f"large{index}") for index in range(LARGE_TABLE_COUNT)]
    table_counts = Counter(itertools.chain(*holder_ids))
    if all(len(ids) == 1 for ids in holder_ids) and sorted(table_counts.values()) == [2, 2, 3]:
        return max(table_counts, key=table_counts.get)


with start_cluster(voter_count=1, cache=CACHE_CONFIG, store_latency_ms=(0, 0)) as cluster:
    database = cluster.api.connect()
    for index in range(LARGE_TABLE_COUNT):
        create_large_table(database, f"large{index}")
    # The pages of second copies that were dropped during the load would lower the capacities.
    cluster.wipe_caches()
    overfilled_id = require_condition(
        find_overfilled_node_id, "each large table has one copy, and one node holds three"
    )
    [overfilled_node] = [node for node in cluster.caches if node.id == overfilled_id]
    node, other_node = [node for node in cluster.caches if node.id != overfilled_id]
    log_path = cluster.directory / f"cache-{node.id}.log"
    cluster.kill(node)
    cluster.wipe(node)
    log_path.unlink()
    cluster.start(node)
    for index in itertools.count():
        if not IS_CONTROL:
            cluster.api.post(f"t{index}/declare", url=overfilled_node.url)
        time.sleep(0.1)
        log = log_path.read_text()
        if "the node is warm" in log or "before all tables are warm" in log:
            break
    if not IS_CONTROL:
        # New tables get the three pairs of nodes in turn, so any beyond two thirds were moved.
        names = [f"t{it}" for it in range(index + 1)]
        initial_count = math.ceil(2 * len(names) / 3)
        require_condition(
            lambda: sum(node.id in list_holder_ids(name) for name in names) > initial_count,
            "the planner has moved new tables to the restarted node",
        )
finish("the node is warm" in log, "the node is warm", log.splitlines()[-1])
