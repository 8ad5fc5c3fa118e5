"""A cluster is upgraded node by node under load, rolled back, upgraded again and finalized."""

import os
import signal
import subprocess
from pathlib import Path
from typing import Any

import pyarrow as pa
import pytest
from cluster import BINARY, Cluster, erase_catalog, run_command, start_cluster, wait_until
from next_release import RELEASE_NAME, build_next_release
from node_process import read_metric
from release_fixture import force_snapshots
from rolling import NodeRestarter, build_load_steps, repeat_in_background

import pennon

STATIC_ROW_COUNT = 4000
STATIC_ROW_BYTES = 16 << 10
OPTIONS = ["--zones=3", "--disk-bytes=512MiB", "--catalog-set=archive_interval_ms=1000"]


@pytest.fixture(scope="module")
def next_binary() -> Path:
    path = os.environ.get("PENNON_NEXT_BINARY")
    return Path(path) if path else build_next_release()


def check_history(cluster: Cluster) -> None:
    command = [BINARY, "bench", "history", "--duration-s=10", "--writers=6", "--readers=3"]
    command += ["--transaction-lifetime-s=120", f"--api-key={cluster.api_key}"]
    command += [f"--url={node['url']}" for node in cluster.get_nodes("cache")]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def create_static_table(cluster: Cluster) -> pennon.Table:
    """Returns once the disks hold its two copies."""
    values = [os.urandom(STATIC_ROW_BYTES) for _ in range(STATIC_ROW_COUNT)]
    database = pennon.connect(cluster.url, api_key=cluster.api_key)
    table = database.create_table("static", pa.table({"id": range(len(values)), "value": values}))
    min_bytes = 2 * STATIC_ROW_COUNT * STATIC_ROW_BYTES
    wait_until(
        lambda: cluster.sum_metric("pennon_cache_disk_live_bytes") >= min_bytes, "it is cached"
    )
    return table


def replace_release(restarter: NodeRestarter, nodes: list[Any], binary: Any) -> None:
    for node in nodes:
        restarter.restart_node(node, binary)
        # A node that lost its disk would copy the static table, or load it from the store.
        warmed_bytes = read_metric(node, "pennon_warmed_bytes_total")
        assert warmed_bytes < STATIC_ROW_COUNT * STATIC_ROW_BYTES / 4


def wait_for_state(cluster: Cluster, state: str) -> Any:
    def find_status() -> Any:
        status = run_command(cluster, "upgrade", "status")
        return status if status["state"] == state else None

    return wait_until(find_status, f"the upgrade is {state}")


def test_upgrade_can_be_rolled_back_until_it_is_finalized(
    next_binary: Path, tmp_path: Path
) -> None:
    with start_cluster(tmp_path, *OPTIONS) as cluster, NodeRestarter(cluster) as restarter:
        nodes, voters = restarter.nodes, cluster.get_nodes("catalog")
        old_version = wait_for_state(cluster, "current")["cluster_version"]
        static_table = create_static_table(cluster)
        steps = build_load_steps(cluster, cluster.api_key)
        with repeat_in_background(*steps, lambda _: check_history(cluster)):
            replace_release(restarter, nodes[:-1], next_binary)
            wait_for_state(cluster, "mixed")
            with pytest.raises(RuntimeError, match=f"node {nodes[-1]['id']} runs release"):
                run_command(cluster, "upgrade", "finalize")
            replace_release(restarter, nodes[-1:], next_binary)
            status = wait_for_state(cluster, "finalizable")
            assert {node["release"] for node in status["nodes"]} == {RELEASE_NAME}
            assert status["cluster_version"] == old_version
            force_snapshots(cluster)

            replace_release(restarter, nodes, BINARY)
            assert wait_for_state(cluster, "current")["cluster_version"] == old_version

            replace_release(restarter, nodes[::-1], next_binary)
            wait_for_state(cluster, "finalizable")
            assert all(read_metric(node, "pennon_next_tick_count") == 0 for node in voters)
            assert run_command(cluster, "upgrade", "finalize")["cluster_version"] == old_version + 1
            wait_until(
                lambda: all(read_metric(node, "pennon_next_tick_count") > 0 for node in voters),
                "every voter applies the new record",
            )

            for node, message in [
                (voters[0], "format version"),
                (nodes[-1], "cannot be rolled back"),
            ]:
                assert restarter.replace_process(node, BINARY).wait(90) == 1
                assert message in Path(node["log_file"]).read_text().splitlines()[-1]
                node["pid"] = None
                replace_release(restarter, [node], next_binary)

        load_count = cluster.sum_metric("pennon_fetch_misses_total")
        assert static_table.take(list(range(STATIC_ROW_COUNT))).num_rows == STATIC_ROW_COUNT
        assert cluster.sum_metric("pennon_fetch_misses_total") == load_count


def test_finalization_is_refused_right_after_a_cache_node_has_died(
    next_binary: Path, tmp_path: Path
) -> None:
    with start_cluster(tmp_path, *OPTIONS) as cluster, NodeRestarter(cluster) as restarter:
        replace_release(restarter, restarter.nodes, next_binary)
        wait_for_state(cluster, "finalizable")
        node = cluster.get_nodes("cache")[-1]
        os.kill(node["pid"], signal.SIGKILL)
        with pytest.raises(RuntimeError, match=f"node {node['id']} does not answer"):
            run_command(cluster, "upgrade", "finalize")


def test_archive_of_an_unfinalized_upgrade_restores_in_the_previous_release(
    next_binary: Path, tmp_path: Path
) -> None:
    with start_cluster(tmp_path, *OPTIONS) as cluster, NodeRestarter(cluster) as restarter:
        replace_release(restarter, restarter.nodes, next_binary)
        database = pennon.connect(cluster.url, api_key=cluster.api_key)
        database.create_table("table", [{"id": 1}], primary_key="id").append([{"id": 2}])
        run_command(cluster, "archive")
    erase_catalog(tmp_path)
    with start_cluster(tmp_path, *OPTIONS) as cluster:
        run_command(cluster, "restore")
        database = pennon.connect(cluster.url, api_key=cluster.api_key)
        assert database.open_table("table").get(keys=[1, 2]).num_rows == 2
