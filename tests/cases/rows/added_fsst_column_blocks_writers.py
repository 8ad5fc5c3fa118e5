"""`add_columns` adds an FSST column to a table of format 2.0, whose encoder fails on nulls. Every
writer that omits the column is then refused.

With --control the table has format 2.1.
"""

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import KEY_METADATA, build_table_options

import pennon

with Cluster(*SMALL_CLUSTER) as cluster:
    schema = pa.schema([pa.field("id", pa.int64(), False, KEY_METADATA), ("hit_count", pa.int64())])
    lance.write_dataset(
        pa.table([[1], [0]], schema=schema),
        data_storage_version="2.1" if IS_CONTROL else "2.0",
        **build_table_options(cluster),
    )
    table = cluster.connect().open_table("t")
    change, _ = attempt(
        lambda: table.add_columns(
            pa.field("summary", pa.string(), metadata={"lance-encoding:compression": "fsst"})
        )
    )
    assert isinstance(
        change,
        pennon.CommitResult if IS_CONTROL else (pennon.CommitResult, pennon.InvalidInputError),
    )
    results = [
        attempt(lambda write=write, key=key: write([{"id": key, "hit_count": 1}]))[0]
        for write, key in [(table.append, 2), (table.increment, 1)]
    ]
finish(
    all(isinstance(result, pennon.CommitResult) for result in results),
    "both writes land",
    f"add_columns: {format_result(change)}; writes: {[format_result(result)[:260] for result in results]}",
)
