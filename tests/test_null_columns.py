"""Columns without values that are added through `to_lance` beside row writes."""

import pickle

import lance
import pyarrow as pa
import pytest
from cluster import Cluster, RemoteTable
from lance.commit import CommitConflictError

import pennon

EXTRA_FIELD = pa.field("extra", pa.int64())


@pytest.fixture
def memories(cluster: Cluster, table: RemoteTable) -> pennon.Table:
    database = pennon.connect(cluster.url, cluster.api_key)
    return database.create_table(table.name, [{"id": 1, "count": 1}], primary_key="id")


def test_null_column_lands_after_a_row_write(memories: pennon.Table) -> None:
    dataset = memories.snapshot().to_lance()
    version = memories.update([{"id": 1, "count": 2}]).version
    dataset.add_columns(EXTRA_FIELD)
    assert dataset.version == version + 1
    assert dataset.to_table().to_pylist() == [{"id": 1, "count": 2, "extra": None}]


def test_backfill_conflicts_with_a_row_write(memories: pennon.Table) -> None:
    dataset = memories.snapshot().to_lance()
    memories.update([{"id": 1, "count": 2}])
    with pytest.raises(CommitConflictError):
        dataset.add_columns({"extra": "count + 1"})


def test_null_column_conflicts_with_another_schema_change(memories: pennon.Table) -> None:
    dataset = memories.snapshot().to_lance()
    memories.snapshot().to_lance().add_columns(EXTRA_FIELD)
    with pytest.raises(CommitConflictError):
        dataset.add_columns(EXTRA_FIELD.with_name("other"))
    assert memories.snapshot().schema.names == ["id", "count", "extra"]


@pytest.mark.xfail(raises=CommitConflictError, strict=True, reason="known issue")
def test_unmodified_pylance_adds_a_null_column_after_a_row_write(
    memories: pennon.Table, table: RemoteTable
) -> None:
    dataset = table.open_lance()
    memories.update([{"id": 1, "count": 2}])
    dataset.add_columns(EXTRA_FIELD)


def test_dataset_is_pickled_with_the_class_of_pylance(memories: pennon.Table) -> None:
    dataset = pickle.loads(pickle.dumps(memories.snapshot().to_lance()))
    assert type(dataset) is lance.LanceDataset
    assert dataset.to_table().to_pylist() == [{"id": 1, "count": 1}]
