"""Commits and listings of Lance handles that have not seen the table's latest versions."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from dataclasses import replace
from typing import Any

import lance
import pyarrow as pa
import pytest
from cluster import ApiError, Cluster, RemoteTable
from lance.namespace import RestNamespace
from lance.optimize import Compaction
from rows import keep_row_addresses, make_rows, scan_keys

import pennon

LANCE_ERRORS = (OSError, ValueError, RuntimeError)


def test_page_of_newest_versions_is_complete_after_an_upload(table: RemoteTable) -> None:
    table.create(make_rows([0]))
    table.post("lease/acquire", {"kind": "compaction", "duration_s": 600})
    dataset = table.open_lance()
    with ThreadPoolExecutor(64) as executor:
        list(executor.map(lambda key: table.insert(make_rows([key])), range(600)))
    lance.fragment.write_fragments(make_rows([1]), dataset)
    versions = [entry["version"] for entry in dataset.versions(limit=500, descending=True)]
    assert versions == list(range(601, 101, -1))


def test_column_is_dropped_after_a_race_with_many_appends(table: RemoteTable) -> None:
    """Lance refuses a Project if the listing of its second attempt is truncated."""
    table.create(make_rows([0]))
    table.post("lease/acquire", {"kind": "compaction", "duration_s": 600})
    keys = iter(range(600))

    class DelayedNamespace(RestNamespace):
        def create_table_version(self, request: Any) -> Any:
            with ThreadPoolExecutor(64) as executor:
                list(executor.map(lambda key: table.insert(make_rows([key])), keys))
            return super().create_table_version(request)

    namespace = DelayedNamespace(uri=table.api.url, **{"header.x-api-key": table.api.api_key})
    lance.dataset(namespace_client=namespace, table_id=[table.name]).drop_columns(["text"])
    assert table.get_version() == 602
    assert "text" not in table.open_lance().schema.names


@pytest.mark.parametrize("upserted_keys", [[1], [0, 1, 2]])
def test_delete_that_missed_an_upsert_of_its_row_is_refused(
    table: RemoteTable, upserted_keys: list[int]
) -> None:
    """The later `read_version` hides the upsert from Lance, as a gap does from Lance 14."""
    table.create(make_rows(range(3)), primary_key="id")
    table.post("lease/acquire", {"kind": "compaction", "duration_s": 600})
    fragment = table.open_lance().get_fragment(0).delete("id = 1")
    version = table.upsert(make_rows(upserted_keys, revision=1))
    operation = lance.LanceOperation.Delete([fragment], [], "id = 1")
    with pytest.raises(LANCE_ERRORS, match="conflicts with a later write to fragment 0"):
        lance.LanceDataset.commit(table.open_lance(), operation, read_version=version)
    table.open_lance().delete("id = 1")
    assert scan_keys(table) == [0, 2]


def test_append_lands_after_its_column_was_renamed_twice(table: RemoteTable) -> None:
    stale_dataset = table.create(pa.table({"id": [0], "first": ["a"]})).open_lance()
    table.open_lance().alter_columns({"path": "first", "name": "second"})
    table.open_lance().alter_columns({"path": "second", "name": "third"})
    stale_dataset.insert(pa.table({"id": [1], "first": ["b"]}))
    assert table.open_lance().to_table()["third"].to_pylist() == ["a", "b"]


@pytest.mark.parametrize("value", [["a"], {"child": "a"}])
def test_append_of_a_dropped_nested_column_does_not_fill_a_new_one(
    table: RemoteTable, value: object
) -> None:
    rows = pa.table({"id": [0], "dropped": [value]})
    stale_dataset = table.create(rows).open_lance()
    table.open_lance().drop_columns(["dropped"])
    table.open_lance().delete("true")
    table.open_lance().add_columns(rows.field("dropped").with_name("added"))
    with pytest.raises(LANCE_ERRORS, match="conflicts with a schema change"):
        stale_dataset.insert(rows)


def test_key_survives_a_rename_and_cast_by_the_handle_that_overwrote(table: RemoteTable) -> None:
    table.create(pa.table({"id": [0], "text": ["a"]}), primary_key="id")
    dataset = table.write_lance(pa.table({"id": [1], "text": ["b"]}), "overwrite")
    dataset.alter_columns({"path": "id", "name": "key", "data_type": pa.uint64()})
    with pytest.raises(ApiError, match="DuplicateKey"):
        table.insert(pa.table({"key": [1], "text": ["c"]}))


@pytest.mark.parametrize("change", ["cast", "reorder"])
def test_fragment_from_before_an_unseen_schema_change_is_refused(
    table: RemoteTable, change: str
) -> None:
    rows = pa.table({"first": [1], "second": [2]})
    fragments = lance.fragment.write_fragments(rows, table.create(rows).open_lance())
    if change == "cast":
        table.open_lance().alter_columns({"path": "second", "data_type": pa.int32()})
    else:
        table.write_lance(rows.select(["second", "first"]), "overwrite")
    dataset, operation = table.open_lance(), lance.LanceOperation.Append(fragments)
    with pytest.raises(LANCE_ERRORS, match="conflicts with a schema change"):
        lance.LanceDataset.commit(dataset, operation, read_version=dataset.version)


@pytest.mark.parametrize("is_rebased", [False, True])
@pytest.mark.parametrize("has_null", [False, True])
@pytest.mark.parametrize("path", ["text", "point.x"])
def test_file_from_before_a_column_became_required_lands_only_without_nulls(
    cluster: Cluster, table: RemoteTable, path: str, has_null: bool, is_rebased: bool
) -> None:
    row = {"text": "a", "point": {"x": 1}}
    last_row = {**row, **({"text": None} if path == "text" else {"point": {"x": None}})}
    dataset = table.create(pa.Table.from_pylist([row])).open_lance()
    rows = pa.Table.from_pylist([row] * 3000 + [last_row if has_null else row])
    operation = lance.LanceOperation.Append(lance.fragment.write_fragments(rows, dataset))
    dataset.alter_columns({"path": path, "nullable": False})
    transaction = lance.Transaction(dataset.version, operation)
    native_table = pennon.connect(cluster.url, cluster.api_key).open_table(table.name)
    errors = (*LANCE_ERRORS, pennon.InvalidInputError)
    with pytest.raises(errors, match="has a null") if has_null else nullcontext():
        if is_rebased:
            native_table.commit(transaction)
        else:
            lance.LanceDataset.commit(dataset, transaction)
    assert table.open_lance().to_table().num_rows == (1 if has_null else 3002)


def test_delete_that_was_prepared_on_other_files_is_refused(table: RemoteTable) -> None:
    """As after a restore of the catalog, which reuses version numbers and fragment ids."""
    dataset = table.create(make_rows(range(3))).open_lance()
    fragment = dataset.get_fragment(0).delete("id = 1")
    assert fragment is not None
    files = [lance.fragment.DataFile("lost.lance", file.fields) for file in fragment.files]
    operation = lance.LanceOperation.Delete([replace(fragment, files=files)], [], "id = 1")
    with pytest.raises(LANCE_ERRORS, match="conflicts with a later write to fragment 0"):
        lance.LanceDataset.commit(dataset, operation, dataset.version)


@pytest.mark.parametrize(
    "difference", ["no_deletions", "other_deletions", "missing_file", "other_file"]
)
def test_rewrite_of_other_fragment_contents_is_refused(table: RemoteTable, difference: str) -> None:
    """As for a plan of a version whose number a restore of the catalog has reused."""
    dataset = table.write_lance(keep_row_addresses(pa.table({"id": range(3)})), "create")
    dataset.add_columns({"extra": "id + 1"})
    with_other_deletions = dataset.get_fragment(0).delete("id = 2")
    dataset.delete("id = 1")
    current = dataset.get_fragment(0).metadata
    lost_file = lance.fragment.DataFile("lost.lance", current.files[1].fields)
    old_fragments: Any = {
        "no_deletions": [replace(current, deletion_file=None)],
        "other_deletions": [with_other_deletions],
        "missing_file": [replace(current, files=current.files[:1])],
        "other_file": [replace(current, files=[current.files[0], lost_file])],
    }[difference]
    new_fragments = lance.fragment.write_fragments(dataset.to_table(), dataset)
    group = lance.LanceOperation.RewriteGroup(old_fragments, new_fragments)
    with pytest.raises(LANCE_ERRORS, match="conflicts with a later write to fragment"):
        lance.LanceDataset.commit(
            dataset, lance.LanceOperation.Rewrite([group], []), dataset.version
        )


@pytest.mark.parametrize("file_version", ["2.0", "2.2"])
def test_compaction_lands_after_columns_were_dropped(table: RemoteTable, file_version: str) -> None:
    rows = pa.table({"id": range(4), "text": ["a"] * 4, "point": [{"x": 1, "y": 2}] * 4})
    options = {"max_rows_per_file": 2, "data_storage_version": file_version}
    dataset = table.write_lance(rows, "create", **options)
    dataset.add_columns({"extra": "id + 1"})
    dataset.alter_columns({"path": "point.y", "data_type": pa.int32()})
    dataset.delete("id = 1")
    results = [task.execute(dataset) for task in Compaction.plan(dataset, {}).tasks]
    table.open_lance().drop_columns(["text", "extra", "point.y"])
    assert Compaction.commit(table.open_lance(), results).fragments_removed == 2
    expected = [{"id": key, "point": {"x": 1}} for key in [0, 2, 3]]
    assert table.open_lance().to_table().to_pylist() == expected


@pytest.mark.parametrize("file_version", ["legacy", "2.0", "2.1"])
def test_append_of_nested_columns_lands_after_a_drop_and_a_rename(
    table: RemoteTable, file_version: str
) -> None:
    row = {"dropped": 1, "point": {"x": 1, "y": "a"}, "tags": ["b"], "old": 2}
    rows = pa.Table.from_pylist([row])
    stale_dataset = table.write_lance(rows, "create", data_storage_version=file_version)
    table.open_lance().drop_columns(["dropped"])
    table.open_lance().alter_columns({"path": "old", "name": "new"})
    stale_dataset.insert(rows)
    expected = {"point": row["point"], "tags": ["b"], "new": 2}
    table.open_lance().insert(pa.Table.from_pylist([expected]))
    assert table.open_lance().to_table().to_pylist() == [expected] * 3


@pytest.mark.parametrize("file_version", ["2.0", "2.1"])
@pytest.mark.parametrize("is_cast", [False, True])
def test_mapped_file_lands_unless_its_column_was_cast(
    table: RemoteTable, file_version: str, is_cast: bool
) -> None:
    rows = pa.table({"first": [1], "second": [2]})
    dataset = table.write_lance(rows, "create", data_storage_version=file_version)
    # An overwrite's files have their own field ids.
    [fragment] = lance.fragment.write_fragments(
        rows.select(["second", "first"]), dataset, mode="overwrite"
    )
    fragment.files[0].fields, fragment.files[0].column_indices = [0, 1], [1, 0]
    if is_cast:
        dataset.alter_columns({"path": "second", "data_type": pa.int32()})
    with pytest.raises(LANCE_ERRORS, match="schema change") if is_cast else nullcontext():
        lance.LanceDataset.commit(dataset, lance.LanceOperation.Append([fragment]), dataset.version)
    assert table.open_lance().to_table().to_pylist() == rows.to_pylist() * (1 if is_cast else 2)
