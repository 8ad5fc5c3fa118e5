"""Stock writers beside each other, beside native writers, and through a leader failover."""

import itertools
import os
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any

import lance
import numpy as np
import pytest
from cluster import Api, Cluster, RemoteTable, wait_until
from lance.namespace import RestNamespace
from rows import make_rows, make_vector, scan_keys, upsert_rows

FIRST_NATIVE_KEY = 1_000_000


@dataclass
class NativeLoad:
    appended_keys: list[int] = field(default_factory=list)
    is_stopped: bool = False

    def wait_for_commits(self, commit_count: int) -> None:
        expected_count = len(self.appended_keys) + commit_count
        wait_until(lambda: len(self.appended_keys) >= expected_count, "native commits land")


@contextmanager
def run_native_writers(
    table: RemoteTable, writer_count: int, edited_key_count: int = 0
) -> Iterator[NativeLoad]:
    """Appends new keys, and edits those below `edited_key_count`. Any failure fails the test."""
    load, keys = NativeLoad(), itertools.count(FIRST_NATIVE_KEY)

    def write_until_stopped() -> None:
        while not load.is_stopped:
            key = next(keys)
            table.insert(make_rows([key]))
            load.appended_keys.append(key)
            if edited_key_count:
                table.upsert(make_rows([key * 7 % edited_key_count], revision=key))
                table.delete(keys=[key * 13 % edited_key_count])

    with ThreadPoolExecutor(writer_count) as executor:
        futures = [executor.submit(write_until_stopped) for _ in range(writer_count)]
        try:
            load.wait_for_commits(writer_count)
            yield load
        finally:
            load.is_stopped = True
    for future in futures:
        future.result()


def test_200_appenders_on_all_nodes_all_land(cluster: Cluster, table: RemoteTable) -> None:
    table.create(make_rows([]), primary_key="id")
    apis = cluster.get_node_apis()
    barrier = threading.Barrier(200, timeout=120)

    def append_row(key: int) -> None:
        dataset = RemoteTable(apis[key % len(apis)], table.name).open_lance()
        barrier.wait()
        dataset.insert(make_rows([key]))

    with ThreadPoolExecutor(200) as executor:
        list(executor.map(append_row, range(200)))
    assert scan_keys(table) == list(range(200))


def test_stock_append_delete_and_upsert_land_beside_native_writers(
    cluster: Cluster, table: RemoteTable
) -> None:
    table.create(make_rows(range(10)), primary_key="id")
    with run_native_writers(table, writer_count=64) as load:
        for index, api in enumerate(cluster.get_node_apis()):
            writer = RemoteTable(api, table.name)
            writer.write_lance(make_rows([10 + index]), "append")
            writer.open_lance().delete(f"id = {index}")
            upsert_rows(writer.open_lance(), make_rows([5 + index, 20 + index], revision=1))
            load.wait_for_commits(64)

    assert scan_keys(table) == [*range(3, 13), 20, 21, 22, *sorted(load.appended_keys)]
    assert table.take(keys=[6])["text"].to_pylist() == ["row 6 revision 1"]


def test_handles_far_behind_commit_without_losing_native_writes(table: RemoteTable) -> None:
    table.create(make_rows(range(10)), primary_key="id")
    table.post("lease/acquire", {"kind": "compaction", "duration_s": 300})
    appender, deleter, upserter, indexer, merger, reader = (table.open_lance() for _ in range(6))
    with run_native_writers(table, writer_count=64) as load:
        table.upsert(make_rows([1, 20], revision=1))
        table.delete(keys=[2])
        load.wait_for_commits(400)

    # Adding a column would drop the newer fragments, so it must see that it conflicts.
    with pytest.raises(OSError, match="onflict"):
        merger.add_columns({"doubled": "id * 2"})
    indexer.create_scalar_index("id", "BTREE")
    appender.insert(make_rows([10]))
    deleter.delete("id IN (1, 3)")
    upsert_rows(upserter, make_rows([4, 20], revision=2))

    assert scan_keys(table) == [0, *range(4, 11), 20, *sorted(load.appended_keys)]
    assert sorted(table.open_lance().to_table(filter="id < 30")["id"].to_pylist()) == [
        0,
        *range(4, 11),
        20,
    ]
    assert table.take(keys=[20])["text"].to_pylist() == ["row 20 revision 2"]
    assert [entry["version"] for entry in reader.versions()] == list(
        range(1, table.get_version() + 1)
    )


def test_dead_writer_does_not_block_the_table(table: RemoteTable) -> None:
    table.create(make_rows([0]), primary_key="id")
    client, prefix = table.connect_gateway()
    # These two requests start a commit and take the turn. Nothing follows them.
    client.put_object(Bucket="pennon", Key=f"{prefix}/data/abandoned.lance", Body=b"x")
    client.list_objects_v2(Bucket="pennon", Prefix=f"{prefix}/_versions/")

    table.insert(make_rows([1]))
    table.write_lance(make_rows([2]), "append")
    assert scan_keys(table) == [0, 1, 2]


def check_search_against_brute_force(dataset: lance.LanceDataset, partition_count: int) -> None:
    rows = dataset.to_table(columns=["id", "vector"])
    keys, vectors = rows["id"].to_numpy(), np.array(rows["vector"].to_pylist(), np.float32)
    for seed in range(10):
        query = np.array(make_vector(seed, revision=999), np.float32)
        nearest = {"column": "vector", "q": query, "k": 20, "nprobes": partition_count}
        hits = dataset.to_table(columns=["id", "_distance"], nearest=nearest)
        expected_keys = keys[np.argsort(((vectors - query) ** 2).sum(axis=1))[:20]]
        assert sorted(hits["id"].to_pylist()) == sorted(expected_keys.tolist())
    for key_range in [range(0, 300), range(FIRST_NATIVE_KEY, FIRST_NATIVE_KEY + 300)]:
        matches = dataset.to_table(filter=f"id >= {key_range.start} AND id < {key_range.stop}")
        assert sorted(matches["id"].to_pylist()) == sorted(
            key for key in keys.tolist() if key in key_range
        )


def test_indexes_build_beside_commits_and_stay_correct_through_compaction(
    table: RemoteTable, record_property: Callable[[str, object], None]
) -> None:
    table.create(make_rows(range(3000)), primary_key="id")
    with run_native_writers(table, writer_count=40, edited_key_count=3000) as load:
        load.wait_for_commits(100)
        lease = table.post("lease/acquire", {"kind": "compaction", "duration_s": 300})
        first_version, started_at = table.get_version(), time.monotonic()
        table.open_lance().create_index("vector", "IVF_FLAT", num_partitions=4)
        table.open_lance().create_scalar_index("id", "BTREE")
        commits_per_s = (table.get_version() - first_version) / (time.monotonic() - started_at)
        record_property("commits_per_s_during_index_builds", round(commits_per_s))
        table.post("lease/release", lease)
        indexed_dataset = table.open_lance()
        load.wait_for_commits(200)
        busy_dataset = table.open_lance()

    wait_until(
        lambda: len(table.open_lance().get_fragments()) < 50, "small fragments are compacted"
    )
    for dataset in [indexed_dataset, busy_dataset, table.open_lance()]:
        dataset.validate()
        assert {index.name for index in dataset.describe_indices()} == {"id_idx", "vector_idx"}
        check_search_against_brute_force(dataset, partition_count=4)


@pytest.mark.parametrize("fault_signal", [signal.SIGKILL, signal.SIGSTOP])
def test_stock_commits_in_flight_during_a_failover_land_exactly_once(
    private_cluster: Cluster, fault_signal: signal.Signals
) -> None:
    # Without a primary key, nothing but the transaction id prevents a second copy.
    tables = [
        RemoteTable(private_cluster.api, f"t{index}").create(make_rows([0])) for index in range(8)
    ]
    leader = private_cluster.get_leader()
    fault_lock = threading.Lock()

    class FaultingNamespace(RestNamespace):  # type: ignore[misc]
        """Stops the leader just before one commit, while those of other tables are in flight."""

        def create_table_version(self, request: Any) -> Any:
            if request["version"] == 4 and fault_lock.acquire(blocking=False):
                os.kill(leader["pid"], fault_signal)
            return super().create_table_version(request)

    def append_rows(table: RemoteTable) -> None:
        namespace = FaultingNamespace(
            **{"uri": table.api.url, "header.x-api-key": table.api.api_key}
        )
        dataset = lance.dataset(namespace_client=namespace, table_id=[table.name])
        for key in range(1, 7):
            dataset.insert(make_rows([key]))

    try:
        with ThreadPoolExecutor(len(tables)) as executor:
            list(executor.map(append_rows, tables))
        assert private_cluster.get_leader()["id"] != leader["id"]
    finally:
        if fault_signal == signal.SIGSTOP:
            os.kill(leader["pid"], signal.SIGCONT)
    for table in tables:
        assert scan_keys(table) == list(range(7))


def test_stock_commits_land_after_their_primary_is_killed(private_cluster: Cluster) -> None:
    survivor, *other_nodes = private_cluster.get_nodes("cache")
    api = Api(survivor["url"], private_cluster.api_key)
    # New tables are spread over the nodes, so most of these lose their primary.
    tables = [
        RemoteTable(api, f"t{index}").create(make_rows([0]), primary_key="id") for index in range(6)
    ]
    datasets = [table.open_lance() for table in tables]
    for node in other_nodes:
        os.kill(node["pid"], signal.SIGKILL)

    for table, dataset in zip(tables, datasets, strict=True):
        upsert_rows(dataset, make_rows([0, 1], revision=1))
        assert scan_keys(table) == [0, 1]
