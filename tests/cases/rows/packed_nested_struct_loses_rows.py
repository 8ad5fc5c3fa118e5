"""A table in file format 2.0 has a packed struct with a struct child. A native append is acknowledged,
but its rows are readable only while cached: after a restart, `take` and every Lance scan fail (B1, V1, R3).

Lance's 2.0 encoder packs the inner struct, and its decoder panics ("Expecting fixed stride data type").
`check_storable_field` (pennon-lance/src/storable_fields.rs) does not check the children of a packed
struct. With --control the struct is not packed.
"""

import lance
import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    attempt,
    empty_caches,
    finish,
    format_result,
)
from support.lance_clients import build_table_options, open_dataset

import pennon

value_type = pa.struct([("score", pa.float32()), ("span", pa.struct([("start", pa.int32())]))])
field = pa.field("value", value_type, metadata=None if IS_CONTROL else {"packed": "true"})
schema = pa.schema([("id", pa.int64()), field])
rows = [{"id": index, "value": {"score": 0.5, "span": {"start": index}}} for index in range(3)]

with Cluster(*SMALL_CLUSTER) as cluster:
    options = {"data_storage_version": "2.0", "enable_stable_row_ids": True}
    lance.write_dataset(schema.empty_table(), **options, **build_table_options(cluster))
    outcome, _ = attempt(lambda: cluster.connect().open_table("t").append(rows))
    if isinstance(outcome, pennon.InvalidInputError):
        finish(True, "a refusal, or readable rows", format_result(outcome))
    assert not isinstance(outcome, BaseException), outcome
    empty_caches(cluster)
    taken, _ = attempt(
        lambda: cluster.connect().open_table("t").take([0, 1, 2]).select(schema.names).to_pylist()
    )
    scanned, _ = attempt(lambda: open_dataset(cluster).to_table().to_pylist())
finish(
    taken == rows == scanned, rows, f"take: {format_result(taken)}; scan: {format_result(scanned)}"
)
