"""A table that Lance has made without stable row ids gets them, and keeps its `_rowid`s."""

from concurrent.futures import ThreadPoolExecutor

import lance
import lancedb
import pyarrow as pa
import pytest
from bucket import append_fragment, create_plain_tag
from cluster import ApiError, run_command, wait_until
from rows import (
    KEYED_SCHEMA,
    keep_row_addresses,
    make_rows,
    make_vector,
    scan_and_check_take,
    scan_keys,
    upsert_rows,
)

import pennon

SCALAR_INDEXES = {"id": "BTREE", "text": "INVERTED"}


@pytest.fixture
def database(cluster):
    return pennon.connect(cluster.url, cluster.api_key)


def append_rows_and_wait_for_compaction(native_table, keys):
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda key: native_table.append(make_rows([key])), keys))
    wait_until(lambda: native_table.describe().fragment_count < 32, "the table is compacted")


def list_row_ids(dataset):
    rows = dataset.to_table(columns=["id"], with_row_id=True)
    return dict(zip(rows["id"].to_pylist(), rows["_rowid"].to_pylist(), strict=True))


def assert_indexes_find_rows(dataset, native_table, revisions):
    """`revisions` has the keys to look for. That of a deleted row is None."""
    for key, revision in revisions.items():
        expected = [] if revision is None else [key]
        assert dataset.to_table(filter=f"id = {key}")["id"].to_pylist() == expected
        matches = dataset.to_table(full_text_query=str(key), columns=["id"])["id"].to_pylist()
        assert matches == expected
        vector = make_vector(key, revision or 0)
        query = {"column": "vector", "q": vector, "k": 5, "nprobes": 4}
        for hits in [dataset.to_table(nearest=query), native_table.search(vector, 5, nprobes=4)]:
            keys = hits["id"].to_pylist()
            assert len(set(keys)) == 5
            assert (keys[0] == key) == (key in keys) == bool(expected)


def test_registered_table_keeps_row_ids_and_indexes_through_edits_and_compaction(
    database, table, plain_table
):
    rows = make_rows(range(1200), schema=KEYED_SCHEMA)
    dataset = plain_table.write(rows, "create", max_rows_per_file=200)
    for column, index_type in SCALAR_INDEXES.items():
        dataset.create_scalar_index(column, index_type)
    dataset.create_index("vector", "IVF_FLAT", num_partitions=4)
    # The indexes keep the addresses of deleted rows, and of whole fragments.
    dataset.delete("id = 15 OR id >= 1000")
    upsert_rows(dataset, make_rows([16], 1, KEYED_SCHEMA))
    dataset.delete("id = 16")
    row_ids, data_files = list_row_ids(dataset), plain_table.list_objects("data/")

    native_table = database.register_table(table.name, plain_table.uri)
    assert native_table.describe().has_stable_row_ids
    assert plain_table.list_objects("data/") == data_files
    assert list_row_ids(plain_table.open()) == list_row_ids(table.open_lance()) == row_ids
    revisions = {15: None, 16: None, 1100: None, 17: 0, 999: 0}
    assert_indexes_find_rows(table.open_lance(), native_table, revisions)

    assert native_table.upsert(make_rows([17, 450], 2)).row_ids == [row_ids[17], row_ids[450]]
    upsert_rows(table.open_lance(), make_rows([650], 3, KEYED_SCHEMA))
    append_rows_and_wait_for_compaction(native_table, range(2000, 2100))
    revisions |= {17: 2, 450: 2, 650: 3, 2050: 0}
    for maintain in [
        lambda dataset: None,
        lambda dataset: dataset.optimize.optimize_indices(),
        lambda dataset: dataset.optimize.compact_files(),
        lambda dataset: dataset.optimize.optimize_indices(num_indices_to_merge=8),
    ]:
        with native_table.pause_compaction():
            maintain(table.open_lance())
        dataset = table.open_lance()
        dataset.validate()
        assert list_row_ids(dataset).items() >= row_ids.items()
        assert_indexes_find_rows(dataset, native_table, revisions)
    assert native_table.take(list(row_ids.values()))["id"].to_pylist() == list(row_ids)
    table.post("deregister")
    assert list_row_ids(plain_table.write(make_rows([5000]), "append")).items() >= row_ids.items()


def test_creating_handle_of_pylance_or_lancedb_continues_on_version_1(database, table):
    dataset = table.write_lance(make_rows(range(6)), "create", max_rows_per_file=3)
    assert (dataset.version, dataset.has_stable_row_ids) == (1, True)
    row_ids = list_row_ids(dataset)
    assert list(row_ids.values()) == [0, 1, 2, *range(1 << 32, (1 << 32) + 3)]
    dataset.update({"text": "'updated'"}, "id = 4")
    assert (dataset.version, list_row_ids(dataset)) == (2, row_ids)

    properties = {"uri": table.api.url, "header.x-api-key": table.api.api_key}
    name = f"{table.name}_lancedb"
    created = lancedb.connect_namespace("rest", properties).create_table(name, make_rows([0, 1]))
    created.delete("id = 0")
    native_table = database.open_table(name)
    assert native_table.append(make_rows([2])).row_ids == [2]
    append_rows_and_wait_for_compaction(native_table, range(3, 100))


def test_table_gets_row_ids_beside_outdated_handles(database, table):
    table.write_lance(keep_row_addresses(make_rows(range(10))), "create", max_rows_per_file=5)
    native_table = database.open_table(table.name)
    assert not native_table.describe().has_stable_row_ids
    table.open_lance().update_schema_metadata({"pennon:stable-row-ids": None})
    deleter, updater, appender = (table.open_lance() for _ in range(3))
    row_ids = list_row_ids(deleter)
    append_rows_and_wait_for_compaction(native_table, range(10, 60))
    deleter.delete("id = 1")
    updater.update({"text": "'updated'"}, "id = 7")
    appender.insert(make_rows([60]))
    assert scan_keys(table) == [0, *range(2, 61)]
    assert native_table.take([row_ids[7]])["text"].to_pylist() == ["updated"]


def test_version_from_before_the_registration_is_restored_with_its_row_ids(
    database, table, plain_table
):
    dataset = plain_table.write(make_rows(range(10)), "create", max_rows_per_file=5)
    row_ids = list_row_ids(dataset)
    dataset.delete("id = 1")
    dataset.optimize.compact_files()
    native_table = database.register_table(table.name, plain_table.uri)
    append_rows_and_wait_for_compaction(native_table, range(10, 60))
    used_row_ids = set(list_row_ids(table.open_lance()).values())

    table.open_lance(1).restore()
    append_rows_and_wait_for_compaction(native_table, range(100, 150))
    restored_row_ids = list_row_ids(table.open_lance())
    assert restored_row_ids.items() >= row_ids.items()
    assert not used_row_ids & {restored_row_ids[key] for key in range(100, 150)}
    assert scan_and_check_take(table, table.open_lance()).num_rows == 60


def test_index_with_a_deferred_remap_delays_row_ids_until_it_is_built_again(
    cluster, database, table, plain_table
):
    dataset = plain_table.write(make_rows(range(600)), "create", max_rows_per_file=200)
    dataset.create_index("vector", "IVF_FLAT", num_partitions=2)
    dataset.delete("id = 3")
    dataset.optimize.compact_files(defer_index_remap=True)
    native_table = database.register_table(table.name, plain_table.uri)
    for key in range(1000, 1035):
        native_table.append(make_rows([key]))
    wait_until(
        lambda: cluster.sum_metric('pennon_job_failures_total{job="row ids"'), "it is reported"
    )
    assert not native_table.describe().has_stable_row_ids
    table.open_lance().create_index("vector", "IVF_FLAT", num_partitions=2, replace=True)
    row_ids = list_row_ids(table.open_lance())
    wait_until(lambda: native_table.describe().has_stable_row_ids, "the table has row ids")
    assert list_row_ids(table.open_lance()) == row_ids
    query = {"column": "vector", "q": make_vector(450), "k": 1, "nprobes": 2}
    assert table.open_lance().to_table(nearest=query)["id"].to_pylist() == [450]
    assert native_table.search(make_vector(450), 1, nprobes=2)["id"].to_pylist() == [450]


def test_row_ids_above_53_bits_pass_through_json(table, plain_table):
    plain_table.write(make_rows([0]), "create")
    append_fragment(plain_table, make_rows([1, 2]), 1 << 22)
    table.post("register", {"location": plain_table.uri})
    table.insert(make_rows([3]))
    assert table.take(row_ids=[(1 << 54) + 2, str((1 << 54) + 1)])["id"].to_pylist() == [3, 2]
    table.open_lance().optimize.compact_files()
    assert scan_and_check_take(table, table.open_lance())["id"].to_pylist() == [0, 1, 2, 3]


def test_registration_declares_a_primary_key_once_its_values_are_distinct(
    cluster, database, table, plain_table
):
    dataset = plain_table.write(pa.table({"id": [1, 1, None, 2], "rank": range(4)}), "create")
    for message, condition in [("null", "rank = 2"), ("two rows have", "rank = 0")]:
        with pytest.raises(pennon.PennonError, match=message):
            database.register_table(table.name, plain_table.uri, primary_key="id")
        dataset.delete(condition)
    with pytest.raises(pennon.NotFoundError, match="missing"):
        database.register_table(table.name, plain_table.uri, primary_key="missing")
    run_command(cluster, "register", table.name, plain_table.location, "--primary-key", "id")
    native_table = database.open_table(table.name)
    native_table.increment([{"id": 2, "rank": 10}])
    assert table.open_lance().to_table().to_pydict() == {"id": [1, 2], "rank": [1, 13]}
    with pytest.raises(pennon.DuplicateKeyError):
        native_table.append([{"id": 1}])
    append_rows = [[{"id": key}] for key in range(3, 50)]
    list(ThreadPoolExecutor(8).map(native_table.append, append_rows))
    wait_until(lambda: native_table.describe().fragment_count < 32, "the table is compacted")
    table.open_lance().optimize.compact_files()
    assert scan_keys(table) == list(range(1, 50))


def test_unsupported_old_version_does_not_block_a_registration_unless_it_is_tagged(
    database, table, plain_table
):
    dataset = plain_table.write(pa.table({"id": [1], "image": lance.blob_array([b"x"])}), "create")
    dataset.drop_columns(["image"])
    create_plain_tag(dataset.tags, "images", 1)
    with pytest.raises(ApiError, match=r"version 1 .*delete the tags"):
        table.post("register", {"location": plain_table.uri})
    dataset.tags.delete("images")
    native_table = database.register_table(table.name, plain_table.uri)
    assert [version.version for version in native_table.list_versions()] == [3, 2]
    assert table.open_lance().to_table().to_pylist() == [{"id": 1}]


def test_converted_rows_report_no_version_before_their_own(database, table):
    table.write_lance(keep_row_addresses(pa.table({"id": [1]})), "create")
    table.open_lance().update_schema_metadata({"pennon:stable-row-ids": None})
    native_table = database.open_table(table.name)
    versions = {key: native_table.append([{"id": key}]).version for key in range(2, 34)}
    wait_until(lambda: native_table.describe().has_stable_row_ids, "the table is converted")
    columns = ["_row_created_at_version", "_row_last_updated_at_version"]
    dataset = table.open_lance()
    for row in dataset.to_table(columns=["id", *columns]).to_pylist():
        assert all(versions.get(row["id"], 1) <= row[name] <= dataset.version for name in columns)
