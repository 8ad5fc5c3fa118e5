"""Lookups by key on tables that have more keys than the node keeps in RAM."""

from collections.abc import Iterator
from pathlib import Path

import lance
import numpy as np
import pyarrow as pa
import pytest
from cluster import Cluster, RemoteTable, start_cluster, wait_until
from node_process import Node, read_metric, start_node, stop_node
from rows import keep_row_addresses
from uuid_rows import make_uuid_rows, make_uuids

import pennon

# A node of this size keeps at most 466,033 keys of one table in RAM.
CLUSTER_ARGUMENTS = [
    *("--memory-bytes", "256MiB", "--disk-bytes", "512MiB"),
    *("--catalog-nodes", "1", "--cache-nodes", "1", "--store-set", "behavior.latency_ms=[0,0]"),
]
COMMIT_ROW_COUNT = 100_000
ROW_COUNT = 6 * COMMIT_ROW_COUNT
NUMBERS = list(range(3, ROW_COUNT, 9973))


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with start_cluster(
        tmp_path, *CLUSTER_ARGUMENTS, "--cache-set", "history_s=1"
    ) as running_cluster:
        yield running_cluster


@pytest.fixture
def node(cluster: Cluster) -> Node:
    return cluster.get_nodes("cache")[0]


def connect(cluster: Cluster) -> pennon.Database:
    return pennon.connect(cluster.url, cluster.api_key)


def get_values(source: pennon.Table | pennon.Snapshot, numbers: list[int]) -> list[int]:
    """The values of the rows that are present."""
    values = source.get(make_uuids(numbers).to_pylist(), columns=["value"])["value"]
    return list(values.drop_null().to_pylist())


def wait_until_paged(node: Node) -> None:
    wait_until(lambda: read_metric(node, "pennon_key_directory_builds_total"), "a directory exists")
    wait_until(lambda: read_metric(node, "pennon_index_bytes") < 1 << 20, "the keys have left RAM")


def test_old_versions_and_a_restart_rebuild_no_keys(cluster: Cluster, node: Node) -> None:
    table = connect(cluster).create_table("t", make_uuid_rows([]), primary_key="id")
    for start in range(0, ROW_COUNT, COMMIT_ROW_COUNT):
        loaded_version = table.append(make_uuid_rows(start + np.arange(COMMIT_ROW_COUNT))).version
    with pytest.raises(pennon.DuplicateKeyError):
        table.append(make_uuid_rows([*range(ROW_COUNT, ROW_COUNT + 5000), 77]))
    upserted_version = table.upsert(make_uuid_rows(NUMBERS[:10], value_offset=1)).version
    table.delete(keys=make_uuids(NUMBERS[5:15]).to_pylist())
    table.append(make_uuid_rows([NUMBERS[14]], value_offset=2))
    wait_until_paged(node)

    def check_versions(table: pennon.Table) -> None:
        replaced_values = [number + 1 for number in NUMBERS[:10]]
        assert get_values(table.snapshot(2), NUMBERS) == NUMBERS[:11]
        assert get_values(table.snapshot(loaded_version), NUMBERS) == NUMBERS
        assert (
            get_values(table.snapshot(upserted_version), NUMBERS) == replaced_values + NUMBERS[10:]
        )
        head_values = [*replaced_values[:5], NUMBERS[14] + 2, *NUMBERS[15:]]
        assert get_values(table, [*NUMBERS, ROW_COUNT]) == head_values

    # Only the fragments of the two small commits, and of their compactions, lack a run.
    max_build_count = read_metric(node, "pennon_key_run_builds_total") + 4
    check_versions(table)
    assert read_metric(node, "pennon_key_run_builds_total") <= max_build_count
    stop_node(node)
    with start_node(node) as node:
        check_versions(connect(cluster).open_table("t"))
        assert read_metric(node, "pennon_key_run_builds_total") <= 4
        # Only the rows of those two commits become resident.
        assert read_metric(node, "pennon_loaded_keys_total") <= 11


@pytest.mark.parametrize("row_ids", ["stable", "addresses", "converted"])
def test_keys_of_a_registered_table_follow_lance_commits(
    cluster: Cluster, node: Node, row_ids: str
) -> None:
    rows, uri = make_uuid_rows(np.arange(ROW_COUNT)), cluster.get_store_uri("existing/t.lance")
    key_field = pa.field("id", pa.string(), False, {"lance-schema:unenforced-primary-key": "true"})
    rows = rows.cast(rows.schema.set(0, key_field))
    lance.write_dataset(
        keep_row_addresses(rows) if row_ids == "addresses" else rows,
        uri,
        max_rows_per_file=COMMIT_ROW_COUNT,
        enable_stable_row_ids=row_ids == "stable",
        storage_options=cluster.get_store_options(),
    )
    remote_table = RemoteTable(cluster.api, "t")
    remote_table.post("register", {"location": uri})
    table = connect(cluster).open_table("t")
    assert get_values(table, NUMBERS) == NUMBERS
    wait_until_paged(node)
    registered, build_count = table.snapshot(), read_metric(node, "pennon_key_run_builds_total")

    (new_key,) = make_uuids([ROW_COUNT]).to_pylist()
    remote_table.open_lance().update({"id": f"'{new_key}'"}, where=f"value = {NUMBERS[0]}")
    assert get_values(table, [*NUMBERS, ROW_COUNT]) == NUMBERS[1:] + NUMBERS[:1]
    remote_table.open_lance().add_columns({"doubled": "value * 2"})
    assert get_values(table, [*NUMBERS, ROW_COUNT]) == NUMBERS[1:] + NUMBERS[:1]
    assert get_values(registered, [*NUMBERS, ROW_COUNT]) == NUMBERS
    # Neither the changed key nor the new column invalidates the runs of the registered fragments.
    assert read_metric(node, "pennon_key_run_builds_total") <= build_count + 2


def test_small_table_answers_from_ram_after_a_restart(cluster: Cluster, node: Node) -> None:
    table = connect(cluster).create_table("t", make_uuid_rows(range(5000)), primary_key="id")
    table.append(make_uuid_rows([5000]))
    stop_node(node)
    with start_node(node) as node:
        table = connect(cluster).open_table("t")
        assert get_values(table, [4999, 5000, 5001]) == [4999, 5000]
        assert read_metric(node, "pennon_key_probes_total") == 0


def test_consecutive_keys_take_no_memory_and_no_page(cluster: Cluster, node: Node) -> None:
    def make_rows(keys, offset=0):
        return pa.table({"id": np.asarray(keys, np.int64), "value": np.asarray(keys, int) + offset})

    def get_values(source):
        return source.get([-1, *NUMBERS, ROW_COUNT])["value"].to_pylist()

    table = connect(cluster).create_table("t", make_rows([]), primary_key="id")
    for block_index in [3, 0, 5, 1, 4, 2]:
        keys = COMMIT_ROW_COUNT * block_index + np.arange(COMMIT_ROW_COUNT)
        loaded_version = table.append(make_rows(keys)).version
    with pytest.raises(pennon.DuplicateKeyError):
        table.append(make_rows(range(ROW_COUNT - 1, ROW_COUNT + 9000)))
    table.upsert(make_rows(NUMBERS[:10], 1))
    table.delete(keys=NUMBERS[5:15])
    table.append(make_rows([NUMBERS[14]], 2))
    head_values = [*(it + 1 for it in NUMBERS[:5]), NUMBERS[14] + 2, *NUMBERS[15:]]
    assert get_values(table) == head_values
    assert read_metric(node, "pennon_key_probes_total") == 0
    stop_node(node)
    with start_node(node) as node:
        table, remote_table = connect(cluster).open_table("t"), RemoteTable(cluster.api, "t")
        assert get_values(table) == head_values
        assert get_values(table.snapshot(loaded_version)) == NUMBERS
        with table.pause_compaction():
            remote_table.open_lance().add_columns({"doubled": "value * 2"})
        assert get_values(table) == head_values
        assert read_metric(node, "pennon_loaded_keys_total") < 100
        assert read_metric(node, "pennon_key_run_builds_total") <= 4

        remote_table.open_lance().update({"id": "-1"}, where=f"id = {NUMBERS[-1]}")
        assert table.get([-1, NUMBERS[-1]])["id"].to_pylist() == [-1]
        # These keys are consecutive, and their row ids are not.
        table.upsert(make_rows(range(95_000, 105_000), 7).append_column("doubled", [[0] * 10_000]))
        assert table.get([95_000, 104_999])["value"].to_pylist() == [95_007, 105_006]


def test_bulk_commits_leave_memory_early_and_stay_readable(tmp_path: Path) -> None:
    with start_cluster(tmp_path, *CLUSTER_ARGUMENTS) as cluster:
        (node,), numbers = cluster.get_nodes("cache"), np.arange(140_000)
        rows = pa.table({"id": numbers, "value": numbers})
        table = connect(cluster).create_table("t", rows, primary_key="id")
        versions = [1]
        for offset in range(1, 7):
            versions.append(
                table.upsert(pa.table({"id": numbers, "value": numbers + offset})).version
            )
        table.delete(keys=[5])
        # The deltas and an undo entry for each replaced row would take 90 MB until `history_s`.
        wait_until(
            lambda: 0 < read_metric(node, "pennon_history_bytes") < 45 << 20, "the history fits"
        )
        for offset, version in enumerate(versions):
            assert table.snapshot(version).get([5])["value"].to_pylist() == [5 + offset]
        assert table.get([5, 6])["value"].drop_null().to_pylist() == [12]
