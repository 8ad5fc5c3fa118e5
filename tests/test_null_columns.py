"""Columns without values that are added through `to_lance` beside row writes."""

import pickle
from pathlib import Path

import lance
import pyarrow as pa
import pytest
from cluster import Cluster, RemoteTable
from lance.commit import CommitConflictError

import pennon

ROWS = pa.table({"id": [1, 2], "first": [1, 2], "point": [{"x": 1}, {"x": 2}], "last": [1, 2]})
EXTRA_FIELD = pa.field("extra", pa.int64())


@pytest.fixture
def memories(cluster: Cluster, table: RemoteTable) -> pennon.Table:
    database = pennon.connect(cluster.url, cluster.api_key)
    return database.create_table(table.name, ROWS, primary_key="id")


@pytest.mark.parametrize(
    "fields",
    [
        EXTRA_FIELD,
        [EXTRA_FIELD, pa.field("vector", pa.list_(pa.float32(), 4), metadata={"model": "small"})],
        pa.schema({"tags": pa.list_(pa.string()), "point": pa.struct({"y": pa.int64()})}),
    ],
    ids=["field", "list", "schema with a nested field"],
)
def test_null_columns_land_after_row_writes(
    memories: pennon.Table, tmp_path: Path, fields: object
) -> None:
    memories.snapshot().to_lance().drop_columns(["first", "last"])
    dataset = memories.snapshot().to_lance()
    rows = [{"id": 2, "point": {"x": 20}}, {"id": 3, "point": {"x": 3}}]
    memories.delete([1])
    memories.update(rows[:1])
    version = memories.append(rows[1:]).version
    dataset.add_columns(fields)

    plain_dataset = lance.write_dataset(pa.Table.from_pylist(rows), tmp_path)
    plain_dataset.add_columns(fields)
    expected = plain_dataset.to_table()
    assert dataset.version == version + 1
    assert dataset.schema.remove(0).equals(expected.schema.remove(0), check_metadata=True)
    assert dataset.to_table().sort_by("id").to_pylist() == expected.to_pylist()
    assert memories.get([1, 2, 3]).to_pylist() == expected.to_pylist()
    dataset.delete("id = 2")
    assert memories.get([2, 3])["id"].to_pylist() == [3]


@pytest.mark.parametrize("storage_version", ["2.0", "2.1", "2.2"])
def test_null_column_keeps_the_storage_version(
    cluster: Cluster, table: RemoteTable, storage_version: str
) -> None:
    table.write_lance(ROWS, "create", data_storage_version=storage_version)
    database = pennon.connect(cluster.url, cluster.api_key)
    database.open_table(table.name).snapshot().to_lance().add_columns(EXTRA_FIELD)
    assert table.open_lance().data_storage_version == storage_version
    assert table.open_lance().to_table()["extra"].to_pylist() == [None, None]


@pytest.mark.parametrize(
    ("field", "message"),
    [(EXTRA_FIELD.with_nullable(False), "nullable"), (EXTRA_FIELD.with_name("last"), "exists")],
)
def test_invalid_null_column_is_refused(
    memories: pennon.Table, field: pa.Field, message: str
) -> None:
    snapshot = memories.snapshot()
    with pytest.raises((OSError, ValueError), match=message):
        snapshot.to_lance().add_columns(field)
    assert memories.snapshot().version == snapshot.version


def test_null_column_conflicts_with_another_schema_change(memories: pennon.Table) -> None:
    dataset = memories.snapshot().to_lance()
    memories.snapshot().to_lance().add_columns(EXTRA_FIELD)
    with pytest.raises(CommitConflictError):
        dataset.add_columns(EXTRA_FIELD.with_name("other"))
    assert memories.snapshot().schema.names == [*ROWS.schema.names, "extra"]


def test_null_column_never_gets_the_values_of_a_dropped_column(memories: pennon.Table) -> None:
    stale_dataset = memories.snapshot().to_lance()
    memories.snapshot().to_lance().drop_columns(["last"])
    memories.snapshot().to_lance().delete("true")
    dataset = memories.snapshot().to_lance()
    stale_dataset.insert(ROWS.cast(stale_dataset.schema))
    with pytest.raises(OSError, match="dropped field"):
        dataset.add_columns(EXTRA_FIELD)

    dataset.checkout_latest()
    dataset.add_columns(EXTRA_FIELD)
    assert dataset.to_table()["extra"].to_pylist() == [None, None]
    assert memories.get([1, 2])["extra"].to_pylist() == [None, None]


@pytest.mark.xfail(raises=CommitConflictError, strict=True, reason="known issue")
def test_unmodified_pylance_adds_a_null_column_after_a_row_write(
    memories: pennon.Table, table: RemoteTable
) -> None:
    dataset = table.open_lance()
    memories.delete([1])
    dataset.add_columns(EXTRA_FIELD)
    assert memories.get([1, 2])["extra"].to_pylist() == [None]


def test_dataset_is_pickled_with_the_class_of_pylance(memories: pennon.Table) -> None:
    dataset = pickle.loads(pickle.dumps(memories.snapshot().to_lance()))
    assert type(dataset) is lance.LanceDataset
    assert dataset.to_table().to_pylist() == ROWS.to_pylist()
