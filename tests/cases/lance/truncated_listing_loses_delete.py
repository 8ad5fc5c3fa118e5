"""A pylance 14 handle (the Lance of LanceDB 0.41) edits a row that a native commit wrote over 256
versions ago. Its acknowledged delete leaves the row, and its update revives a deleted row. With
--control the handle is only 200 versions behind.
"""

import lance
import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import (
    KEY_METADATA,
    build_table_options,
    keep_row_addresses,
    open_dataset,
    rerun_with_pylance,
)

rerun_with_pylance("14.0.3")

APPEND_COUNT = 200 if IS_CONTROL else 260
SCHEMA = pa.schema([pa.field("id", pa.int64(), False, KEY_METADATA), ("value", pa.int64())])


def commit_unrelated_writes(table):
    for key in range(1000, 1000 + APPEND_COUNT):
        table.append([{"id": key, "value": 0}])
    table.upsert([{"id": 1000, "value": 1}])
    table.delete(keys=[1001])


with Cluster(*SMALL_CLUSTER) as cluster:
    database = cluster.connect()
    rows = pa.table(
        {
            "id": range(-200_000, 10),
            "value": np.random.default_rng(0).integers(1 << 62, size=200_010),
        },
        SCHEMA,
    )

    table = database.create_table("stable", rows, primary_key="id")
    dataset = open_dataset(cluster, "stable")
    table.upsert([{"id": 1, "value": 100}])
    commit_unrelated_writes(table)
    delete_result, _ = attempt(lambda: dataset.delete("id = 1"))
    undeleted_ids = [] if isinstance(delete_result, Exception) else table.get([1])["id"].to_pylist()

    options = build_table_options(cluster, "addresses")
    lance.write_dataset(keep_row_addresses(rows), mode="create", **options)
    table, dataset = database.open_table("addresses"), open_dataset(cluster, "addresses")
    table.delete(keys=[1])
    commit_unrelated_writes(table)
    update_result, _ = attempt(lambda: dataset.update({"value": "7"}, "id = 1"))
    revived_ids = table.get([1])["id"].to_pylist()
finish(
    undeleted_ids == revived_ids == [],
    "no row with key 1 after its acknowledged delete, in either table",
    f"pylance {lance.__version__}: delete returned {format_result(delete_result)} and get finds {undeleted_ids}; "
    f"after a native delete, update returned {format_result(update_result)} and get finds {revived_ids}",
)
