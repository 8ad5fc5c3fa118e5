"""A conflict in table.commit, and ordinary mistakes in the arguments of Python calls, must raise a
PennonError with `kind` and `retryable`. They raise CommitConflictError, ArrowInvalid, TypeError,
OverflowError and ValueError.
"""

import uuid

import lance
import polars as pl
import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, finish

import pennon

with Cluster(*FAST_STORE) as cluster:
    database = cluster.connect()
    table = database.create_table("memories", [{"id": 1, "text": "a"}], primary_key="id")
    dataset = table.snapshot().to_lance()
    fragment, field_ids = dataset.get_fragments()[0].update_columns(
        pa.table({"id": [1], "text": ["b"]}), left_on="id"
    )
    transaction = lance.Transaction(
        dataset.version,
        lance.LanceOperation.Update(updated_fragments=[fragment], fields_modified=field_ids),
    )
    table.update([{"id": 1, "text": "c"}])
    calls = (
        {"a float key": lambda: table.get([1.5])}
        if IS_CONTROL
        else {
            "a conflicting column update": lambda: table.commit(transaction),
            "a Polars Int128 column": lambda: table.append(
                pl.DataFrame({"id": pl.Series([2], dtype=pl.Int128)})
            ),
            "columns as a string": lambda: table.get([1], "text"),
            "a negative limit": lambda: table.list_versions(-1),
            "a UUID object as transaction_id": lambda: table.delete(
                [5], transaction_id=uuid.UUID(database.create_transaction_id())
            ),
            "an infinite timeout": lambda: cluster.connect(read_timeout_s=float("inf")),
        }
    )
    results = {name: attempt(call)[0] for name, call in calls.items()}
    failures = {
        name: type(it).__name__
        for name, it in results.items()
        if isinstance(it, BaseException) and not isinstance(it, pennon.PennonError)
    }
    finish(not failures, "only PennonError", failures or "only PennonError")
