"""Registering existing Lance tables in place, and deregistering tables."""

import re
import struct
from typing import Any

import lance
import pyarrow as pa
import pytest
from bucket import PlainTable, create_plain_tag, find_plain_table, scan_with_lineage
from cluster import GATEWAY_BUCKET, ApiError, Cluster, RemoteTable
from lance.file import LanceFileWriter
from lance.fragment import DataFile, FragmentMetadata
from rows import (
    KEYED_SCHEMA,
    keep_row_addresses,
    make_rows,
    make_vector,
    scan_and_check_take,
    scan_keys,
    sort_rows,
    upsert_rows,
)

import pennon

FORMATS: dict[str, dict[str, Any]] = {
    "stable row ids": {"enable_stable_row_ids": True},
    "row addresses": {"enable_stable_row_ids": False},
    "converted row addresses": {"enable_stable_row_ids": False},
    "format 2.0 and V1 names": {"data_storage_version": "2.0", "enable_v2_manifest_paths": False},
    "format 2.1": {"data_storage_version": "2.1", "enable_stable_row_ids": True},
}


@pytest.mark.parametrize("format_name", FORMATS)
def test_table_keeps_its_history_tags_and_indexes_and_leaves_as_plain_lance(
    table: RemoteTable, plain_table: PlainTable, format_name: str
) -> None:
    rows, keeps_addresses = make_rows(range(300)), format_name == "row addresses"
    rows = keep_row_addresses(rows) if keeps_addresses else rows
    plain_table.write(rows, "create", max_rows_per_file=100, **FORMATS[format_name])
    dataset = plain_table.open()
    dataset.delete("id % 10 = 3")
    create_plain_tag(dataset.tags, "early", 2)
    create_plain_tag(dataset.tags, "obsolete", 1)
    upsert_rows(dataset, make_rows([5, 300], revision=1))
    dataset.optimize.compact_files()
    dataset.create_scalar_index("id", "BTREE")
    dataset.create_index("vector", "IVF_FLAT", num_partitions=2)

    table.post("register", {"location": plain_table.uri})
    # The fence is one more version.
    assert table.get_version() == dataset.version + 1
    assert table.open_lance().has_stable_row_ids != keeps_addresses
    for version in range(1, dataset.version + 1):
        registered, original = table.open_lance(version), plain_table.open(version)
        registered.validate()
        assert scan_and_check_take(table, registered) == original.to_table(with_row_id=True)
        if version > 1:
            transactions = [source.read_transaction(version) for source in (registered, original)]
            assert transactions[0].uuid == transactions[1].uuid
    assert table.open_lance("early").version == 2
    query = {"column": "vector", "q": make_vector(7), "k": 1, "nprobes": 2}
    assert "ANN" in table.open_lance().scanner(nearest=query).explain_plan()
    assert table.open_lance().to_table(nearest=query)["id"].to_pylist() == [7]

    table.insert(make_rows([400]))
    table.post("tags/create", {"tag": "late", "version": table.get_version()})
    table.post("tags/delete", {"tag": "obsolete"})
    row_ids = table.open_lance().to_table(filter="id = 8", with_row_id=True)["_rowid"].to_pylist()
    table.post("delete_rows", {"row_ids": row_ids}, base_version=table.get_version())
    table.open_lance().delete("id = 9")
    expected = table.open_lance().to_table(with_row_id=True).sort_by("id")
    table.post("deregister")

    with pytest.raises(ApiError, match="TableNotFound"):
        table.post("describe")
    dataset = plain_table.open()
    dataset.validate()
    assert dataset.to_table(with_row_id=True).sort_by("id") == expected
    assert set(dataset.tags.list()) == {"early", "late"}
    assert plain_table.open("late").count_rows() == expected.num_rows + 2
    assert plain_table.write(make_rows([500]), "append").count_rows() == expected.num_rows + 1


def test_legacy_format_table_is_read_and_takes_only_stock_writes(
    table: RemoteTable, plain_table: PlainTable
) -> None:
    plain_table.write(make_rows(range(3000)), "create", data_storage_version="legacy")
    table.post("register", {"location": plain_table.uri})
    table.write_lance(make_rows([3000]), "append").delete("id = 7")
    assert scan_and_check_take(table, table.open_lance()).num_rows == 3000
    with pytest.raises(ApiError, match="legacy Lance file format"):
        table.insert(make_rows([3001]))


def test_deregistered_table_can_be_registered_again(cluster: Cluster, table: RemoteTable) -> None:
    table.create(make_rows(range(10), schema=KEYED_SCHEMA))
    table.upsert(make_rows([1, 10], revision=1))
    table.delete(keys=[2])
    expected = scan_with_lineage(table.open_lance())
    plain_table = find_plain_table(cluster, table)
    table.post("deregister")
    assert scan_with_lineage(plain_table.open()) == expected
    plain_table.write(make_rows([11]), "append")

    table.post("register", {"location": plain_table.uri})
    assert scan_with_lineage(table.open_lance()) == scan_with_lineage(plain_table.open())
    assert sort_rows(table.take(keys=[1]).drop_columns("_rowid")) == sort_rows(make_rows([1], 1))
    with pytest.raises(ApiError, match="DuplicateKey"):
        table.insert(make_rows([11]))
    table.delete(keys=[3])
    table.post("deregister")
    assert sorted(plain_table.open().to_table()["id"].to_pylist()) == [0, 1, *range(4, 12)]


def test_history_holds_the_tagged_versions_before_a_gap(
    table: RemoteTable, plain_table: PlainTable
) -> None:
    for key in range(5):
        dataset = plain_table.write(make_rows([key]), "append" if key else "create")
    create_plain_tag(dataset.tags, "old", 2)
    dataset.cleanup_old_versions(retain_versions=2, error_if_tagged_old_versions=False)
    table.post("register", {"location": plain_table.uri})
    assert [version["version"] for version in table.open_lance().versions()] == [2, 4, 5, 6]
    assert scan_and_check_take(table, table.open_lance("old"))["id"].to_pylist() == [0, 1]
    assert scan_keys(table) == list(range(5))


def test_table_that_pennon_cannot_serve_is_refused_with_the_cause(
    cluster: Cluster, table: RemoteTable
) -> None:
    blob_field = pa.field("blob", pa.large_binary(), metadata={"lance-encoding:blob": "true"})
    for index, (data, cause) in enumerate(
        [
            (None, "no manifest"),
            (make_rows([1, 1], schema=KEYED_SCHEMA), "two rows have the primary key 1"),
            (pa.table([[b"a"]], schema=pa.schema([blob_field])), "blob"),
        ]
    ):
        plain_table = PlainTable(cluster, f"existing/{table.name}-{index}.lance")
        if data is not None:
            plain_table.write(data, "create")
        with pytest.raises(ApiError, match=cause):
            table.post("register", {"location": plain_table.uri})
    with pytest.raises(ApiError, match="TableNotFound"):
        table.post("describe")


def test_rebuilt_table_is_not_served_from_the_caches_of_its_last_registration(
    cluster: Cluster, table: RemoteTable, plain_table: PlainTable
) -> None:
    store, e_tags = cluster.connect_store(), set()
    # The second file has the size of the first, and the third has another.
    for keys in [range(100, 200), range(200, 300), range(300, 900)]:
        listing = store.list_objects_v2(Bucket="pennon", Prefix=f"{plain_table.location}/")
        for entry in listing.get("Contents", []):
            store.delete_object(Bucket="pennon", Key=entry["Key"])
        rows = make_rows(keys, schema=KEYED_SCHEMA)
        write_with_fixed_file_name(plain_table, rows)
        table.post("register", {"location": plain_table.uri})
        scanned = scan_and_check_take(table, table.open_lance())
        assert scanned.drop_columns("_rowid").to_pylist() == rows.to_pylist()
        assert table.take(keys=[keys[0]])["id"].to_pylist() == [keys[0]]
        data_key = f"{plain_table.location}/data/part-0.lance"
        gateway, _ = table.connect_gateway()
        e_tags.add(gateway.head_object(Bucket=GATEWAY_BUCKET, Key=data_key)["ETag"])
        table.post("deregister")
    assert len(e_tags) == 3


def write_with_fixed_file_name(plain_table: PlainTable, rows: pa.Table) -> None:
    dataset = plain_table.write(rows.slice(0, 0), "create", enable_stable_row_ids=True)
    options = plain_table.storage_options
    with LanceFileWriter(
        f"{plain_table.uri}/data/part-0.lance",
        rows.schema,
        storage_options=options,
        version=dataset.data_storage_version,
    ) as writer:
        writer.write_batch(rows)
    fragment = FragmentMetadata(0, [DataFile.create(dataset, "part-0.lance")], rows.num_rows)
    append = lance.LanceOperation.Append([fragment])
    lance.LanceDataset.commit(plain_table.uri, append, read_version=1, storage_options=options)


def set_writer_version(cluster: Cluster, plain_table: PlainTable, version: str | None) -> None:
    """Rewrites the newest manifest as if the Lance release `version` had written it."""
    store = cluster.connect_store()
    key = f"{plain_table.location}/_versions/{2**64 - 1 - plain_table.open().version}.manifest"
    manifest = store.get_object(Bucket="pennon", Key=key)["Body"].read()
    (offset,) = struct.unpack("<Q", manifest[-16:-8])
    message = manifest[offset + 4 : -16]
    # The protobuf tag and length of `writer_version`, and its `library` field.
    [field] = re.finditer(rb"\x6a(.)\x0a\x05lance", message, re.DOTALL)
    message = message[: field.start()] + message[field.end(1) + field[1][0] :]
    if version is not None:
        writer = b"\x0a\x05lance\x12" + bytes([len(version)]) + version.encode()
        message += b"\x6a" + bytes([len(writer)]) + writer
    body = manifest[:offset] + struct.pack("<I", len(message)) + message + manifest[-16:]
    store.put_object(Bucket="pennon", Key=key, Body=body)


def test_row_counts_of_an_old_lance_release_are_read_from_the_files(
    cluster: Cluster, table: RemoteTable, plain_table: PlainTable
) -> None:
    dataset = plain_table.write(make_rows(range(5)), "create")
    [fragment] = lance.fragment.write_fragments(
        make_rows(range(5, 10)), dataset, storage_options=plain_table.storage_options
    )
    fragment.physical_rows = 3
    lance.LanceDataset.commit(dataset, lance.LanceOperation.Append([fragment]), read_version=1)
    assert plain_table.open().count_rows() == 8
    set_writer_version(cluster, plain_table, None)
    create_plain_tag(plain_table.open().tags, "old", 2)
    table.post("register", {"location": plain_table.uri})
    assert [table.open_lance(version).count_rows() for version in [1, "old", 3]] == [5, 10, 10]
    assert plain_table.open().count_rows() == 10
    assert scan_and_check_take(table, table.open_lance())["id"].to_pylist() == list(range(10))
    table.post("deregister")
    assert plain_table.open().count_rows() == 10


def test_index_of_an_old_lance_release_is_refused(
    cluster: Cluster, table: RemoteTable, plain_table: PlainTable
) -> None:
    plain_table.write(make_rows(range(5)), "create").create_scalar_index("id", "BTREE")
    set_writer_version(cluster, plain_table, "0.8.14")
    with pytest.raises(ApiError, match="index fragment bitmaps may be wrong"):
        table.post("register", {"location": plain_table.uri})
    set_writer_version(cluster, plain_table, "0.8.15")
    table.post("register", {"location": plain_table.uri})
    assert scan_keys(table) == list(range(5))


@pytest.mark.parametrize("change", ["none", "earlier rename", "later rename", "overwrite"])
def test_rollback_to_a_registered_version_keeps_the_declared_key(
    table: RemoteTable, plain_table: PlainTable, change: str
) -> None:
    old_name = "old_id" if change == "earlier rename" else "id"
    dataset = plain_table.write(pa.table({old_name: [1, 2], "other": [3, 3]}), "create")
    if change == "earlier rename":
        dataset.alter_columns({"path": old_name, "name": "id"})
        dataset.update({"other": "4"})
    elif change == "overwrite":
        plain_table.write(pa.table({"other": [4], "id": [1]}), "overwrite")
    table.post("register", {"location": plain_table.uri}, primary_key="id")
    if change == "later rename":
        table.open_lance().delete("true")
        table.open_lance().alter_columns({"path": "id", "name": "new_id"})

    dataset = table.open_lance(1)
    dataset.restore()
    assert dataset.schema == table.open_lance().schema
    with pytest.raises(ApiError, match="DuplicateKey"):
        table.insert(pa.table({old_name: [1], "other": [5]}))
    dataset.insert(pa.table({old_name: [6], "other": [3]}))
    assert table.open_lance().to_table()[old_name].to_pylist() == [1, 2, 6]


@pytest.mark.parametrize("change", ["append", "rewrite", "replacement"])
def test_rollback_to_a_registered_version_keeps_time_to_live_of_the_same_column(
    cluster: Cluster, table: RemoteTable, plain_table: PlainTable, change: str
) -> None:
    rows = pa.table({"id": [1], "at": [4_000_000_000]})
    dataset = plain_table.write(rows, "create")
    if change == "append":
        plain_table.write(rows, "append")
    else:
        if change == "replacement":
            dataset.drop_columns(["at"])
        dataset.update({"id": "id + 1"})
        if change == "replacement":
            dataset.add_columns({"at": "id + 4000000000"})
    table.post("register", {"location": plain_table.uri})
    native_table = pennon.connect(cluster.url, cluster.api_key).open_table(table.name)
    native_table.set_ttl("at", 86_400)
    table.open_lance(1).restore()
    assert native_table.describe().ttl_column == (None if change == "replacement" else "at")


@pytest.mark.parametrize("old_keys", [[1, 1], [1, None]])
def test_rollback_to_a_version_that_violates_the_declared_key_is_refused(
    table: RemoteTable, plain_table: PlainTable, old_keys: list[int | None]
) -> None:
    plain_table.write(pa.table({"id": old_keys, "other": [1, 2]}), "create").delete("other = 2")
    table.post("register", {"location": plain_table.uri}, primary_key="id")
    with pytest.raises((OSError, ValueError, RuntimeError), match="cannot restore version 1"):
        table.open_lance(1).restore()
    assert table.get_version() == 3


def test_registered_rows_have_the_versions_that_wrote_them(
    table: RemoteTable, plain_table: PlainTable
) -> None:
    def list_versions(dataset: lance.LanceDataset) -> list[tuple[int, ...]]:
        columns = ["id", "_row_created_at_version", "_row_last_updated_at_version"]
        return [tuple(row[name] for name in columns) for row in scan_with_lineage(dataset)]

    plain_table.write(pa.table({"id": [0, 1]}), "create")
    plain_table.write(pa.table({"id": [2]}), "append").add_columns({"double": "id * 2"})
    plain_table.write(pa.table({"id": [4], "double": [8]}), "append").delete("id = 0")
    table.post("register", {"location": plain_table.uri})

    expected = [(1, 3, 3), (2, 3, 3), (4, 4, 4)]
    assert list_versions(table.open_lance(2)) == [(0, 1, 1), (1, 1, 1), (2, 2, 2)]
    assert list_versions(table.open_lance()) == list_versions(plain_table.open()) == expected


def test_registered_rows_stay_marked_as_edited_after_a_new_column(
    table: RemoteTable, plain_table: PlainTable
) -> None:
    dataset = plain_table.write(pa.table({"id": [1], "text": ["a"], "other": [1]}), "create")
    fragment, field_ids = dataset.get_fragments()[0].update_columns(
        pa.table({"id": [1], "text": ["b"]}), left_on="id"
    )
    operation = lance.LanceOperation.Update(updated_fragments=[fragment], fields_modified=field_ids)
    dataset = lance.LanceDataset.commit(dataset, operation, read_version=1)
    dataset.add_columns({"double": "id * 2"})
    table.post("register", {"location": plain_table.uri})
    [row] = scan_with_lineage(table.open_lance())
    assert (row["_row_created_at_version"], row["_row_last_updated_at_version"]) == (1, 3)


def test_rollback_across_removed_versions_keeps_the_key_on_its_column(
    table: RemoteTable, plain_table: PlainTable
) -> None:
    dataset = plain_table.write(
        pa.table({"id": pa.array([1, 2], pa.int32()), "n": [0, 0]}), "create"
    )
    dataset.add_columns({"score": "id * 10"})
    dataset.tags.create("scored", 2)
    dataset.drop_columns(["score"])
    dataset.alter_columns({"path": "id", "data_type": pa.int64()})
    dataset.cleanup_old_versions(retain_versions=1, error_if_tagged_old_versions=False)
    assert [version["version"] for version in dataset.versions()] == [2, 4]
    table.post("register", {"location": plain_table.uri}, primary_key="id")
    table.open_lance(2).restore()
    with pytest.raises(ApiError, match="DuplicateKey"):
        table.insert(pa.table({"id": [1], "n": [0], "score": [30]}))
