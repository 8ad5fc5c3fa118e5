"""What Pennon checks in the commits of Lance clients, and what it rebases for them."""

import dataclasses
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import lance
import pyarrow as pa
import pytest
from bucket import scan_with_lineage
from cluster import ApiError, RemoteTable, wait_until
from lance import LanceOperation
from rows import KEYED_SCHEMA, make_rows, scan_and_check_take, scan_keys, sort_rows, upsert_rows


@pytest.fixture
def keyed_table(table: RemoteTable) -> RemoteTable:
    """Keys 0 to 9 in one fragment, with compaction paused."""
    table.create(make_rows(range(10), schema=KEYED_SCHEMA))
    table.post("lease/acquire", {"kind": "compaction", "duration_s": 300})
    return table


def commit_operation(dataset: lance.LanceDataset, operation: Any) -> lance.LanceDataset:
    return lance.LanceDataset.commit(dataset, operation, read_version=dataset.version)


def write_fragments(dataset: lance.LanceDataset, rows: pa.Table) -> list[Any]:
    return list(lance.fragment.write_fragments(rows, dataset))


def get_by_key(table: RemoteTable, keys: list[int]) -> list[dict[str, Any]]:
    return sort_rows(table.take(keys=keys).drop_columns("_rowid"))


def undelete_rows(dataset: lance.LanceDataset) -> None:
    fragment = dataclasses.replace(dataset.get_fragments()[0].metadata, deletion_file=None)
    commit_operation(dataset, LanceOperation.Delete([fragment], [], "true"))


def append_altered_fragment(dataset: lance.LanceDataset, **changes: Any) -> None:
    [fragment] = write_fragments(dataset, make_rows([20, 21]))
    [file] = fragment.files
    if path := changes.pop("path", None):
        file._path = path
    commit_operation(dataset, LanceOperation.Append([dataclasses.replace(fragment, **changes)]))


BAD_COMMITS: dict[str, Callable[[lance.LanceDataset], Any]] = {
    "undeletes a row": undelete_rows,
    "not a relative path": lambda dataset: append_altered_fragment(dataset, path="../a.lance"),
    "fragment 1: .*missing.lance": lambda dataset: append_altered_fragment(
        dataset, path="missing.lance"
    ),
    "fragment 1: .*physical_rows": lambda dataset: append_altered_fragment(
        dataset, physical_rows=3
    ),
    "is in the table twice": lambda dataset: commit_operation(
        dataset, LanceOperation.Append(write_fragments(dataset, make_rows([20])) * 2)
    ),
    "two rows have the primary key 20": lambda dataset: dataset.insert(make_rows([20, 20])),
    "primary key 2 exists": lambda dataset: dataset.update({"id": "2"}, where="id = 3"),
}


@pytest.mark.parametrize("cause", BAD_COMMITS)
def test_bad_commit_is_refused_with_its_cause(keyed_table: RemoteTable, cause: str) -> None:
    version = keyed_table.delete(keys=[1])
    with pytest.raises((OSError, ValueError), match=cause):
        BAD_COMMITS[cause](keyed_table.open_lance())
    assert keyed_table.get_version() == version


def test_key_index_follows_stock_commits(keyed_table: RemoteTable) -> None:
    dataset = keyed_table.open_lance()
    dataset.update({"id": "id + 100"}, where="id = 3")
    dataset.delete("id = 4")
    upsert_rows(dataset, make_rows([5, 50], revision=1))
    dataset.merge_insert("id").when_matched_update_all().execute(
        make_rows([6], 2).select(["id", "text"])
    )
    dataset.optimize.compact_files()
    keyed_table.insert(make_rows([3, 4], revision=3))
    expected = sort_rows(
        scan_and_check_take(keyed_table, keyed_table.open_lance()).drop_columns("_rowid")
    )
    assert [row["id"] for row in expected] == [*range(10), 50, 103]
    assert get_by_key(keyed_table, list(range(200))) == expected


def test_key_is_enforced_from_its_declaration(table: RemoteTable) -> None:
    dataset = table.write_lance(make_rows([1, 2, 2]), "create", enable_stable_row_ids=True)
    declaration = {"id": {"lance-schema:unenforced-primary-key": "true"}}
    with pytest.raises(OSError, match="two rows have the primary key 2"):
        dataset.update_field_metadata(declaration)
    dataset.delete("id = 2")
    dataset.update_field_metadata(declaration)
    with pytest.raises(ApiError, match="DuplicateKey"):
        table.insert(make_rows([1]))


def test_restore_brings_back_native_files_and_deletions(keyed_table: RemoteTable) -> None:
    keyed_table.insert(make_rows([10, 11]))
    version = keyed_table.delete(keys=[1, 10])
    expected = scan_with_lineage(keyed_table.open_lance())
    keyed_table.delete(keys=[2, 11])
    dataset = keyed_table.open_lance(version)
    dataset.restore()
    assert scan_with_lineage(keyed_table.open_lance()) == expected
    # This handle still has its own manifest of the restored version.
    dataset.insert(make_rows([12]))
    keyed_table.open_lance().validate()
    assert [row["id"] for row in get_by_key(keyed_table, [1, 2, 10, 11, 12])] == [2, 11, 12]


def test_upsert_keeps_row_id_and_creation_version_as_lance_does(keyed_table: RemoteTable) -> None:
    keyed_table.upsert(make_rows([1, 10], revision=1))
    upsert_rows(keyed_table.open_lance(), make_rows([2, 11], revision=1))
    lineage = {
        row["id"]: list(row.values())[-3:] for row in scan_with_lineage(keyed_table.open_lance())
    }
    assert [lineage[key] for key in [0, 1, 10, 2, 11]] == [
        [0, 1, 1],
        [1, 1, 2],
        [10, 2, 2],
        [2, 1, 3],
        [11, 3, 3],
    ]


def test_long_lineage_leaves_the_manifest_at_compaction(table: RemoteTable) -> None:
    table.create(make_rows([0], schema=KEYED_SCHEMA))
    lease = table.post("lease/acquire", {"kind": "compaction", "duration_s": 300})
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda key: table.insert(make_rows([key])), range(1, 400)))
    expected = scan_with_lineage(table.open_lance())
    table.post("lease/release", {"lease_id": lease["lease_id"]})

    def has_lineage_columns() -> bool:
        files = [
            file
            for fragment in table.open_lance().get_fragments()
            for file in fragment.data_files()
        ]
        return any(min(file.fields) < 0 for file in files)

    wait_until(has_lineage_columns, "a compaction spills the lineage")
    table.post("lease/acquire", {"kind": "compaction", "duration_s": 300})
    dataset = table.open_lance()
    dataset.validate()
    assert scan_with_lineage(dataset) == expected

    upsert_rows(dataset, make_rows([7], revision=1))
    dataset.merge_insert("id").when_matched_update_all().execute(
        make_rows([8], 1).select(["id", "text"])
    )
    dataset.add_columns({"double": "id * 2"})
    dataset.drop_columns(["text"])
    dataset = table.open_lance()
    dataset.validate()
    scan_and_check_take(table, dataset)
    created_at = [row["_row_created_at_version"] for row in scan_with_lineage(dataset)]
    assert created_at == [row["_row_created_at_version"] for row in expected]


def commit_transaction(table: RemoteTable, transaction: lance.Transaction, **fields: Any) -> int:
    operation = transaction.operation
    new_fragments = getattr(operation, "fragments", None) or getattr(operation, "new_fragments", [])
    body = {
        "read_version": transaction.read_version,
        "new_fragments": [fragment.to_json() for fragment in new_fragments],
        "updated_fragments": [
            fragment.to_json() for fragment in getattr(operation, "updated_fragments", [])
        ],
        "removed_fragment_ids": getattr(operation, "removed_fragment_ids", []),
    }
    return int(table.post("commit_transaction", {"transaction": body, **fields})["version"])


def prepare_upsert(dataset: lance.LanceDataset, rows: pa.Table) -> lance.Transaction:
    builder = dataset.merge_insert("id").when_matched_update_all().when_not_matched_insert_all()
    return builder.execute_uncommitted(rows)[0]


def test_uncommitted_upsert_is_rebased_over_writes_and_compaction(table: RemoteTable) -> None:
    table.create(make_rows(range(10), schema=KEYED_SCHEMA))
    transaction = prepare_upsert(table.open_lance(), make_rows([20, 2, 1], revision=1))
    table.upsert(make_rows([3], revision=2))
    table.delete(keys=list(range(4, 10)))
    wait_until(lambda: table.open_lance().get_fragment(0) is None, "fragment 0 is compacted")

    transaction_id = table.api.post("/v1/transaction-id")["transaction_id"]
    version = commit_transaction(table, transaction, transaction_id=transaction_id)
    assert commit_transaction(table, transaction, transaction_id=transaction_id) == version
    other_transaction = prepare_upsert(table.open_lance(), make_rows([30]))
    with pytest.raises(ApiError, match=r"400 .*already used"):
        commit_transaction(table, other_transaction, transaction_id=transaction_id)
    expected = pa.concat_tables([make_rows([0]), make_rows([1, 2, 20], 1), make_rows([3], 2)])
    rows = scan_and_check_take(table, table.open_lance()).sort_by("id")
    assert (
        sort_rows(rows.drop_columns("_rowid"))
        == sort_rows(expected)
        == get_by_key(table, list(range(30)))
    )
    assert rows["_rowid"].to_pylist() == [0, 1, 2, 3, 10]


@pytest.mark.parametrize("key", [1, 20])
def test_uncommitted_upsert_loses_to_a_write_of_its_key(keyed_table: RemoteTable, key: int) -> None:
    transaction = prepare_upsert(keyed_table.open_lance(), make_rows([1, 20], revision=1))
    version = keyed_table.upsert(make_rows([key], revision=2))
    with pytest.raises(ApiError, match="Conflict") as error:
        commit_transaction(keyed_table, transaction)
    assert error.value.body["conflict"]["winning_version"] == version == keyed_table.get_version()


def test_uncommitted_append_lands_unless_its_key_exists(keyed_table: RemoteTable) -> None:
    dataset = keyed_table.open_lance()
    first, second = (
        lance.Transaction(
            dataset.version, LanceOperation.Append(write_fragments(dataset, make_rows(keys)))
        )
        for keys in [[10, 11], [11, 12]]
    )
    keyed_table.delete(keys=[0])
    commit_transaction(keyed_table, first)
    with pytest.raises(ApiError, match="primary key 11 exists"):
        commit_transaction(keyed_table, second)
    assert scan_keys(keyed_table) == list(range(1, 12))
