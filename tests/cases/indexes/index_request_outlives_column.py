"""Two index requests are pending while one column is dropped, and the other is renamed to its name. One request then
fails for ever, and the other indexes the wrong column. The control waits for the builds before those changes.
"""

import contextlib

import numpy as np
from support.harness import IS_CONTROL, SMALL_CLUSTER, finish, wait_until
from support.indexer import IndexedCluster, wait_until_indexed
from support.searches import build_rows

rows = build_rows(np.random.default_rng(0).random((2000, 16)))
rows = rows.append_column("vector_2", rows["vector"])

with IndexedCluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("memories", rows, primary_key="id")
    # The lease keeps the requests pending, as a long build or a busy indexer would.
    with contextlib.nullcontext() if IS_CONTROL else table.pause_compaction():
        table.create_index("vector", "IVF_FLAT")
        table.create_index("vector_2", "IVF_SQ")
        assert not IS_CONTROL or wait_until_indexed(table)
        dataset = table.snapshot().to_lance()
        dataset.drop_columns(["vector"])
        dataset.alter_columns({"path": "vector_2", "name": "vector"})
    # The primary removes the obsolete request from the configuration.
    is_settled = wait_until(lambda: not table.snapshot().to_lance().config(), 90)
    indexes = [(it.name, it.columns, it.is_pending) for it in table.list_indexes()]

expected_indexes = [("vector_2_idx", ["vector"], False)]
finish(is_settled and indexes == expected_indexes, (True, expected_indexes), (is_settled, indexes))
