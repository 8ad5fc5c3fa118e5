"""Native writes that contend for one key, and the compaction of their files."""

import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pytest
from bucket import PlainTable, scan_with_lineage
from cluster import ApiError, Cluster, RemoteTable, encode_ipc, wait_until
from rows import make_rows, scan_and_check_take, scan_keys

import pennon


def spread_over_nodes(cluster: Cluster, table: RemoteTable, count: int) -> list[RemoteTable]:
    apis = cluster.get_node_apis()
    return [RemoteTable(apis[index % len(apis)], table.name) for index in range(count)]


def test_writers_that_increment_one_row_all_progress_and_lose_no_update(
    cluster: Cluster, table: RemoteTable
) -> None:
    writer_count, increment_count = 6, 8
    table.create(pa.table({"id": [1], "value": [0]}), primary_key="id")
    commit_counts = [0] * writer_count

    def increment_value(writer: RemoteTable, writer_id: int) -> None:
        # No writer stops before the slowest is done, so a starved one would fail.
        for _ in range(100 * increment_count):
            if min(commit_counts) >= increment_count:
                return
            version = writer.get_version()
            value = writer.take(keys=[1], version=version)["value"][0].as_py()
            row = pa.table({"id": [1], "value": [value + 1]})
            try:
                writer.upsert(row, base_version=version, writer_id=writer_id)
                commit_counts[writer_id] += 1
            except ApiError as error:
                if error.body["kind"] != "Conflict":
                    raise
        raise AssertionError(f"a writer is starved: {commit_counts}")

    with ThreadPoolExecutor(writer_count) as executor:
        writers = spread_over_nodes(cluster, table, writer_count)
        list(executor.map(increment_value, writers, range(writer_count)))
    assert table.take(keys=[1])["value"].to_pylist() == [sum(commit_counts)]


@pytest.mark.parametrize("has_constant_rows", [True, False])
def test_retry_reuses_an_upload_only_if_its_rows_are_unchanged(
    private_cluster: Cluster, has_constant_rows: bool
) -> None:
    writer_count, rows = 12, pa.table({"id": [-1], "value": [0]})
    databases = [
        pennon.connect(private_cluster.url, api_key=private_cluster.api_key)
        for _ in range(writer_count)
    ]
    first_table = databases[0].create_table("contended", rows, "id")
    private_cluster.set_store_behavior(latency_ms=[50, 50])
    barrier = threading.Barrier(writer_count, timeout=60)

    def write_row(key: int) -> tuple[int, int]:
        """Returns the version and the value of the attempt that has landed."""
        table = databases[key].open_table("contended")
        snapshot = table.snapshot()
        barrier.wait()
        for attempt_index in range(1000):
            value = 1000 * key + (0 if has_constant_rows else attempt_index)
            try:
                result = snapshot.upsert(pa.table({"id": [-1, key], "value": [value, value]}))
                return result.version, value
            except pennon.ConflictError:
                snapshot = table.snapshot()
        raise AssertionError(f"writer {key} is starved")

    with ThreadPoolExecutor(writer_count) as executor:
        outcomes = list(executor.map(write_row, range(writer_count)))
    for key, (version, value) in enumerate(outcomes):
        assert first_table.snapshot(version).get([-1, key])["value"].to_pylist() == [value] * 2
    assert scan_keys(RemoteTable(private_cluster.api, "contended")) == [*range(-1, writer_count)]
    assert (private_cluster.sum_metric("pennon_reused_uploads_total") > 0) == has_constant_rows


def test_updates_that_wait_for_one_key_hold_little_memory(private_cluster: Cluster) -> None:
    # An update of fewer rows would not wait, but build on the staged ones.
    update_count, keys = 40, range(300)
    rows = [{"id": key, "text": "text", "count": 0} for key in keys]
    database = pennon.connect(private_cluster.url, api_key=private_cluster.api_key)
    table = database.create_table("queued", rows, "id")
    private_cluster.set_store_behavior(latency_ms=[200, 200])
    with ThreadPoolExecutor(update_count) as executor:
        changes = [[{"id": key, "count": count} for key in keys] for count in range(update_count)]
        updates = [executor.submit(table.update, change) for change in changes]
        wait_until(lambda: sum(update.done() for update in updates) >= 5, "five updates land")
        size_bytes = private_cluster.sum_metric('pennon_memory_reserved_bytes{pool="requests"}')
        waiting_count = sum(not update.done() for update in updates)
        private_cluster.set_store_behavior(latency_ms=[0, 0])
    assert len({update.result().version for update in updates}) == update_count
    # Each update starts with 256 KiB.
    assert size_bytes < 1 << 20
    assert waiting_count >= 8


def test_staged_updates_of_one_key_hold_little_memory(private_cluster: Cluster) -> None:
    update_count, rows = 40, pa.table({"id": [0], "text": ["text"], "count": [0]})
    database = pennon.connect(private_cluster.url, api_key=private_cluster.api_key)
    table = database.create_table("queued", rows, "id")
    private_cluster.set_store_behavior(latency_ms=[3000, 3000])
    with ThreadPoolExecutor(update_count) as executor:
        changes = [[{"id": 0, "count": count}] for count in range(update_count)]
        updates = [executor.submit(table.update, change) for change in changes]
        samples = []

        def sample_memory() -> bool:
            size_bytes = private_cluster.sum_metric('pennon_memory_reserved_bytes{pool="requests"}')
            has_landed = any(update.done() for update in updates)
            samples.extend([] if has_landed else [size_bytes])
            return has_landed

        wait_until(sample_memory, "an update lands")
        private_cluster.set_store_behavior(latency_ms=[0, 0])
    assert len({update.result().version for update in updates}) == update_count
    # Each update starts with 256 KiB.
    assert 0 < samples[-1] < 1 << 20


def test_blind_upserts_of_one_key_on_different_nodes_leave_the_last_row(
    cluster: Cluster, table: RemoteTable
) -> None:
    writer_count, key_count = 6, 10
    table.create(make_rows([]), primary_key="id")
    barrier = threading.Barrier(writer_count, timeout=120)

    def upsert_keys(writer: RemoteTable, revision: int) -> list[int]:
        versions = []
        for key in range(key_count):
            # A body of unknown length is committed by the node that receives it, not the primary.
            chunks = iter([encode_ipc(make_rows([key], revision))])
            barrier.wait()
            versions.append(writer.upsert(chunks))
        return versions

    with ThreadPoolExecutor(writer_count) as executor:
        writers = spread_over_nodes(cluster, table, writer_count)
        versions = list(executor.map(upsert_keys, writers, range(writer_count)))

    assert scan_keys(table) == list(range(key_count))
    for key in range(key_count):
        _, revision = max((versions[revision][key], revision) for revision in range(writer_count))
        assert table.take(keys=[key])["text"].to_pylist() == [f"row {key} revision {revision}"]


def test_fragment_with_spilled_lineage_is_compacted_again(table: RemoteTable) -> None:
    table.create(make_rows([]), primary_key="id")
    lease = table.post("lease/acquire", {"kind": "compaction", "duration_s": 300})
    with ThreadPoolExecutor(32) as executor:
        list(executor.map(lambda key: table.insert(make_rows([key])), range(300)))
    expected = [row for row in scan_with_lineage(table.open_lance()) if row["id"] % 4 == 1]
    table.post("lease/release", lease)

    def list_physical_row_counts() -> list[int]:
        return [fragment.physical_rows for fragment in table.open_lance().get_fragments()]

    wait_until(lambda: list_physical_row_counts() == [300], "the commits are merged")
    table.delete(keys=[key for key in range(300) if key % 4 != 1])
    wait_until(lambda: list_physical_row_counts() == [75], "the deleted rows are dropped")
    assert scan_with_lineage(table.open_lance()) == expected
    scan_and_check_take(table, table.open_lance())


def test_table_in_the_legacy_format_is_not_compacted(
    private_cluster: Cluster, tmp_path: Path
) -> None:
    def register_and_delete_rows(file_version: str) -> RemoteTable:
        plain_table = PlainTable(private_cluster, f"existing/{uuid.uuid4()}.lance")
        options = {"data_storage_version": file_version, "enable_stable_row_ids": True}
        plain_table.write(make_rows(range(4)), "create", **options)
        table = RemoteTable(private_cluster.api, file_version)
        table.post("register", {"location": plain_table.uri})
        table.delete(row_ids=[0, 1, 2])
        return table

    legacy_table, stable_table = map(register_and_delete_rows, ["legacy", "stable"])
    wait_until(lambda: stable_table.get_version() == 4, "the other table is compacted")
    # Its versions are the creation, the fence of the registration and the delete.
    assert legacy_table.get_version() == 3
    assert not any("a compaction failed" in log.read_text() for log in tmp_path.rglob("*.log"))
