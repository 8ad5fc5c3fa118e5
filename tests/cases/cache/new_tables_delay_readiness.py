"""One table overfills its cache node, so the planner moves new tables to the others. One of those
restarts while a client creates several tables a second. It has warmed its own tables at once, but
`/ready` answers only after `warming_timeout_s`. With --control no table is created.
"""

import itertools
import time

from support.harness import IS_CONTROL, finish
from support.network import require_condition, start_cluster
from support.vectors import create_vector_table

CACHE_CONFIG = {"memory_bytes": 160 << 20, "warming_timeout_s": 40}

with start_cluster(voter_count=1, cache=CACHE_CONFIG, store_latency_ms=(0, 0)) as cluster:
    database = cluster.api.connect()
    create_vector_table(database, "large", 30_000)
    require_condition(
        lambda: len(cluster.run_command("placement", "large").splitlines()) == 2,
        "the large table has one copy",
    )
    primary = cluster.get_primary("large")
    node = next(node for node in cluster.caches if node is not primary)
    log_path = cluster.directory / f"cache-{node.id}.log"
    cluster.kill(node)
    log_path.unlink()
    cluster.start(node)
    for index in itertools.count():
        if not IS_CONTROL:
            cluster.api.post(f"t{index}/declare", url=primary.url)
        time.sleep(0.1)
        log = log_path.read_text()
        if "the node is warm" in log or "before all tables are warm" in log:
            break
finish("the node is warm" in log, "the node is warm", log.splitlines()[-1])
