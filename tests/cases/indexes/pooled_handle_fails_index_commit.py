"""A connection commits a pylance append with `table.commit`. Its later datasets reuse that gateway handle, whose
index commits then conflict with compactions. In the control, another connection prepares the append.
"""

import gc
import time
from concurrent.futures import ThreadPoolExecutor

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish

ATTEMPT_COUNT, COMMIT_COUNT = 3, 140
keys = iter(range(1 << 30))


def append_rows(table, commit_count):
    rows = [[{"id": next(keys), "score": 1}] for _ in range(commit_count)]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(table.append, rows))


def commit_lance_append(table):
    dataset = table.snapshot().to_lance()
    rows = pa.Table.from_pylist([{"id": next(keys), "score": 1}], dataset.schema)
    table.commit(lance.fragment.write_fragments(rows, dataset, return_transaction=True))


def build_index_beside_compaction(table, name):
    append_rows(table, 1)
    dataset = table.snapshot().to_lance()
    newest_id = max(fragment.fragment_id for fragment in dataset.get_fragments())
    observer = cluster.connect().open_table("memories")
    while observer.snapshot().to_lance().get_fragment(newest_id) is not None:
        append_rows(table, COMMIT_COUNT)
        time.sleep(1)
    try:
        dataset.create_scalar_index("score", "BTREE", name=name)
        return "committed"
    except (OSError, lance.commit.CommitConflictError) as error:
        return f"{type(error).__name__}: {str(error)[:110]}"


with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table(
        "memories", [{"id": next(keys), "score": 1}], primary_key="id"
    )
    commit_lance_append(cluster.connect().open_table("memories") if IS_CONTROL else table)
    outcomes = []
    for number in range(ATTEMPT_COUNT):
        gc.collect()
        outcomes.append(build_index_beside_compaction(table, f"score_{number}"))
finish(outcomes == ["committed"] * ATTEMPT_COUNT, f"{ATTEMPT_COUNT} commits", outcomes)
