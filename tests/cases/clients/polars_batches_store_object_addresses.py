"""Polars gives a column of `uuid.UUID` the type Object. A DataFrame with one is refused, but the
same rows from `LazyFrame.collect_batches()`, Polars' streaming output, are committed as 8-byte
addresses: a create stores them, and an upsert replaces the stored values of a binary column. With
--control the rows come from `LazyFrame.collect()`.
"""

import uuid

import polars as pl
from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, finish

with Cluster("--catalog-nodes", 1, "--cache-nodes", 1, *FAST_STORE) as cluster:
    identifier = uuid.uuid4()
    table = cluster.connect().create_table(
        "t", [{"id": 1, "agent": identifier.bytes}], primary_key="id"
    )
    query = pl.LazyFrame({"id": [1], "agent": [identifier]})
    result, _ = attempt(
        lambda: table.upsert(query.collect() if IS_CONTROL else query.collect_batches())
    )
    stored_value = table.get(keys=[1])["agent"][0].as_py()
finish(
    stored_value == identifier.bytes,
    f"the upsert is refused, or stores {identifier.hex}",
    f"the upsert returned {result!r}, and the row has {stored_value.hex()}",
)
