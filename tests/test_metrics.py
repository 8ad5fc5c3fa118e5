"""The metrics and the log show where the time of a request went."""

import json
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from cluster import Api, Cluster, RemoteTable, run_command, start_cluster, wait_until
from node_process import read_metric, start_node, stop_node
from rolling import repeat_in_background
from rows import make_rows

import pennon


def read_log_events(cluster: Cluster, message: str) -> list[dict[str, Any]]:
    logs = [Path(node["log_file"]).read_text() for node in cluster.get_nodes("cache")]
    lines = [line for log in logs for line in log.splitlines()]
    return [json.loads(line) for line in lines if f'"message":"{message}"' in line]


def test_stages_and_the_log_attribute_a_slow_commit_to_its_upload(tmp_path: Path) -> None:
    with start_cluster(tmp_path, "--cache-set=log_format=json") as cluster:
        table = RemoteTable(cluster.api, "slow").create(make_rows(range(50)), primary_key="id")
        cluster.set_store_behavior(latency_ms=[2000, 2000])
        table.insert(make_rows([50]))
        assert cluster.sum_metric('pennon_commit_stage_seconds_sum{stage="upload"}') >= 1
        assert cluster.sum_metric('pennon_commit_stage_seconds_count{stage="catalog"}') == 1
        assert cluster.sum_metric('pennon_store_request_seconds_sum{operation="PUT"}') >= 1

        def find_slow_upload() -> dict[str, Any] | None:
            events = read_log_events(cluster, "slow request")
            return next((event for event in events if "upload=" in event["stages_ms"]), None)

        event = wait_until(find_slow_upload, "the commit is in the log")
        stages_ms = dict(stage.split("=") for stage in event["stages_ms"].split())
        assert (event["kind"], event["table"], event["outcome"]) == ("commit", "slow", "ok")
        assert float(stages_ms["upload"]) >= 1000
        assert abs(sum(map(float, stages_ms.values())) - event["total_ms"]) < 0.1

        database = pennon.connect(cluster.url, api_key=cluster.api_key)
        assert database.open_table("slow").get(keys=[3]).num_rows == 1
        # A hedge counts too.
        assert cluster.sum_metric('pennon_fetch_seconds_count{caller="client",outcome="ok"') >= 1
        assert cluster.sum_metric('pennon_fetch_stage_seconds_count{stage="barrier"}') >= 1


def test_every_served_metric_has_help(tmp_path: Path) -> None:
    with start_cluster(tmp_path) as cluster:
        RemoteTable(cluster.api, "table").create(make_rows([1]), primary_key="id").take(keys=[1])
        for node in cluster.get_nodes("cache") + cluster.get_nodes("catalog"):
            text = Api(f"http://{node['metrics_address']}", "").send("GET", "/metrics")[0].decode()
            names = set(re.findall(r"^# TYPE (\S+)", text, re.MULTILINE))
            assert names == set(re.findall(r"^# HELP (\S+) \S", text, re.MULTILINE))


def test_top_lists_the_hot_table_first_and_status_shows_each_node(tmp_path: Path) -> None:
    with start_cluster(tmp_path) as cluster:
        database = pennon.connect(cluster.url, api_key=cluster.api_key)
        hot_table, written_table, _ = [
            database.create_table(name, [{"id": 1}], primary_key="id")
            for name in ["hot", "written", "idle"]
        ]
        with repeat_in_background(lambda _: hot_table.get(keys=[1])):
            [row] = wait_until(lambda: run_command(cluster, "top")["tables"], "a table is listed")
            assert (row["table"], row["commits_per_s"]) == ("hot", 0)
            assert row["fetches_per_s"] > 0

            def find_loaded_status() -> Any:
                status = run_command(cluster, "status")
                return any(node["fetches_per_s"] for node in status["cache_nodes"]) and status

            status = wait_until(find_loaded_status, "a node reports its fetches")
        nodes = status["catalog_nodes"] + status["cache_nodes"]
        assert all(node["release"] and node["lag"] >= 0 for node in nodes)
        with repeat_in_background(lambda _: written_table.upsert([{"id": 1}])):
            rows = wait_until(lambda: run_command(cluster, "top")["tables"], "a table is listed")
            assert rows[0]["table"] == "written"
            assert rows[0]["commits_per_s"] > 0

        cluster.api_key = cluster.api.create_key("reader", [], "read").api_key
        with pytest.raises(RuntimeError, match="lacks the Admin permission"):
            run_command(cluster, "top")


def test_top_names_a_throttled_table_and_shows_a_refilled_node(tmp_path: Path) -> None:
    with start_cluster(tmp_path, "--cache-nodes=2") as cluster, ThreadPoolExecutor() as executor:
        database = pennon.connect(cluster.url, api_key=cluster.api_key)
        # Over 1 MiB, so the file is in the table's directory.
        rows = [{"id": index, "payload": os.urandom(4096)} for index in range(512)]
        table = database.create_table("large", rows, primary_key="id")

        def list_column(name: str) -> list[Any]:
            return [node[name] for node in run_command(cluster, "top")["nodes"]]

        assert list_column("throttled") == [[], []]
        assert list_column("slow_disk_percent") == [0, 0]
        cluster.set_store_behavior(prefix_rate_limit=[1e6, 0])
        write = executor.submit(table.upsert, rows)
        wait_until(lambda: any("large" in it for it in list_column("throttled")), "it is listed")
        cluster.set_store_behavior(prefix_rate_limit=[1e6, 1e6])
        write.result()

        node = cluster.get_nodes("cache")[1]
        stop_node(node)
        restarted_at = time.time()
        with start_node(node) as node:
            wait_until(lambda: list_column("copied_mib")[1], "the node has refilled")
            assert list_column("uptime_s")[1] <= time.time() - restarted_at
            assert restarted_at <= read_metric(node, "process_start_time_seconds") <= time.time()


def test_administrative_changes_are_logged_with_their_key(tmp_path: Path) -> None:
    with start_cluster(tmp_path, "--cache-set=log_format=json") as cluster:
        run_command(cluster, "namespaces", "create", "tenant")
        api = cluster.api.create_key("cleanup-job", ["tenant"], "admin")
        table = RemoteTable(api, "tenant$memories").create(make_rows([1]))
        table.create(make_rows([2]), mode="overwrite")
        table.post("drop")
        run_command(cluster, "keys", "revoke", "cleanup-job")
        expected = {
            ("create_namespace", "tenant", "$root"),
            ("create_api_key", "cleanup-job with Admin on /tenant", "$root"),
            ("overwrite_table", "tenant$memories", "cleanup-job"),
            ("drop_table", "tenant$memories", "cleanup-job"),
            ("revoke_api_key", "cleanup-job", "$root"),
        }

        def find_events() -> list[dict[str, Any]] | None:
            events = read_log_events(cluster, "administrative change")
            return events if len(events) >= len(expected) else None

        events = wait_until(find_events, "the changes are in the logs")
        assert {(it["action"], it["subject"], it["api_key"]) for it in events} == expected
        assert {event["outcome"] for event in events} == {"ok"}


def test_log_names_the_throttled_prefix(tmp_path: Path) -> None:
    with start_cluster(tmp_path, "--cache-set=log_format=json") as cluster:
        table = RemoteTable(cluster.api, "table").create(make_rows([0]))
        cluster.set_store_behavior(prefix_rate_limit=[5500, 2])
        for index in range(4):
            table.insert(make_rows([index]))
        events = read_log_events(cluster, "the store is throttling a key prefix")
        assert ("_pennon/shared", "write") in {(it["prefix"], it["kind"]) for it in events}
