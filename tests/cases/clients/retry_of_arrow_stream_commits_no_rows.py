"""An upsert of Polars' `collect_batches()` gets a retryable `Conflict`. Its retry with the same
object is acknowledged with a new version, and stores no row.
"""

import polars as pl
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish

import pennon

ROW_COUNT = 100

with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("t", [{"id": 0, "value": 0}], primary_key="id")
    snapshot = table.snapshot()
    table.upsert([{"id": 0, "value": 1}])
    stream = pl.LazyFrame({"id": range(ROW_COUNT), "value": [2] * ROW_COUNT}).collect_batches()
    data = pa.RecordBatchReader.from_stream(stream) if IS_CONTROL else stream
    first, _ = attempt(lambda: snapshot.upsert(data))
    assert isinstance(first, pennon.ConflictError), first
    assert first.retryable
    retry, _ = attempt(lambda: table.snapshot().upsert(data))
    row_count = table.describe().row_count
    finish(
        isinstance(retry, Exception) or row_count == ROW_COUNT,
        f"{ROW_COUNT} rows, or an error",
        f"{retry!r:.80}, and {row_count} rows",
    )
