"""An outdated pylance 14 handle updates a row through a node that is not the table's primary. That node
commits a conflict commit, which the primary receives late. The primary then compares the edit with the conflict commit's
parent and refuses it, so Lance does not redo it. With --control no version expires.
"""

import threading

import pyarrow as pa
from support.harness import IS_CONTROL, attempt, finish, format_result
from support.lance_clients import rerun_with_pylance
from support.network import require_condition, start_cluster

# Shorter than the silence after which the catalog replaces a primary.
DELAY_S = 0.4
CATALOG_CONFIG = {"default_retention_s": 3600 if IS_CONTROL else 2}

if __name__ == "__main__":
    rerun_with_pylance("14.0.3")
    with start_cluster(voter_count=1, store_latency_ms=(0, 0), catalog=CATALOG_CONFIG) as cluster:
        cluster.api.connect().create_table("t", [{"id": 1}, {"id": 2}])
        primary = cluster.get_primary("t")
        url = next(node.url for node in cluster.caches if node is not primary)
        outdated_dataset = cluster.api.open_lance("t", url=url)
        outdated_dataset.tags.create("first", 1)
        dataset = cluster.api.open_lance("t")
        dataset.insert(pa.table({"id": [3]}))
        dataset.optimize.compact_files()
        dataset.insert(pa.table({"id": [4]}))
        if not IS_CONTROL:
            require_condition(lambda: len(dataset.versions()) == 2, "the compaction has expired")
        cluster.cut(cluster.voters, [primary], is_one_way=True)
        threading.Timer(DELAY_S, cluster.heal).start()
        result, _ = attempt(lambda: outdated_dataset.update({"id": "10"}, "id = 1"))
        ids = sorted(cluster.api.open_lance("t", url=url).to_table()["id"].to_pylist())
    finish(ids == [2, 3, 4, 10], "the ids [2, 3, 4, 10]", f"{ids}: {format_result(result)}")
