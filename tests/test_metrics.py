"""The metrics and the log show where the time of a request went."""

import json
import re
from pathlib import Path
from typing import Any

from cluster import Api, Cluster, RemoteTable, start_cluster, wait_until
from rows import make_rows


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

        assert table.take(keys=[3]).num_rows == 1
        assert cluster.sum_metric('pennon_fetch_seconds_count{caller="client",outcome="ok"') == 1
        assert cluster.sum_metric('pennon_fetch_stage_seconds_count{stage="barrier"}') >= 1


def test_every_served_metric_has_help(tmp_path: Path) -> None:
    with start_cluster(tmp_path) as cluster:
        RemoteTable(cluster.api, "table").create(make_rows([1]), primary_key="id").take(keys=[1])
        for node in cluster.get_nodes("cache") + cluster.get_nodes("catalog"):
            text = Api(f"http://{node['metrics_address']}", "").send("GET", "/metrics")[0].decode()
            names = set(re.findall(r"^# TYPE (\S+)", text, re.MULTILINE))
            assert names == set(re.findall(r"^# HELP (\S+) \S", text, re.MULTILINE))
