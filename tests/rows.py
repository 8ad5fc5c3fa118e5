"""Test rows, and comparisons between the ways to read them."""

from collections.abc import Iterable
from typing import Any

import lance
import numpy as np
import pyarrow as pa
from cluster import RemoteTable

DIMENSION = 16
SCHEMA = pa.schema(
    [
        pa.field("id", pa.int64(), nullable=False),
        pa.field("text", pa.string()),
        pa.field("vector", pa.list_(pa.float32(), DIMENSION)),
    ]
)
# The same schema with `id` declared as the primary key, as Lance spells it.
KEYED_SCHEMA = SCHEMA.set(
    0, SCHEMA.field("id").with_metadata({"lance-schema:unenforced-primary-key": "true"})
)


def make_vector(key: int, revision: int = 0) -> list[float]:
    vector = np.random.default_rng([key, revision]).random(DIMENSION, dtype=np.float32)
    return [float(value) for value in vector]


def make_rows(keys: Iterable[int], revision: int = 0, schema: pa.Schema = SCHEMA) -> pa.Table:
    rows = [
        {"id": key, "text": f"row {key} revision {revision}", "vector": make_vector(key, revision)}
        for key in keys
    ]
    return pa.Table.from_pylist(rows, schema)


def keep_row_addresses(rows: pa.Table) -> pa.Table:
    """A table that is created from the result has stable row ids only if its writer asks."""
    return rows.replace_schema_metadata({"pennon:stable-row-ids": "false"})


def sort_rows(rows: pa.Table) -> list[dict[str, Any]]:
    return sorted(rows.to_pylist(), key=lambda row: row["id"])


def scan_keys(table: RemoteTable) -> list[int]:
    return sorted(table.open_lance().to_table(columns=["id"])["id"].to_pylist())


def scan_and_check_take(table: RemoteTable, dataset: lance.LanceDataset) -> pa.Table:
    """Scans `dataset`, asserts that `take` returns the same rows, and returns them with ids."""
    scanned = dataset.to_table(with_row_id=True)
    taken = table.take(
        row_ids=scanned["_rowid"].to_pylist(), version=dataset.version, table_id=table.get_id()
    )
    assert taken.select(scanned.column_names).to_pylist() == scanned.to_pylist()
    return scanned


def upsert_rows(dataset: lance.LanceDataset, rows: pa.Table) -> None:
    dataset.merge_insert("id").when_matched_update_all().when_not_matched_insert_all().execute(rows)
