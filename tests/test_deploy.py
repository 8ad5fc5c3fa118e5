"""The files of deploy/ pass their own tools, and name only metrics and settings that exist."""

import json
import re
import shutil
import subprocess
from pathlib import Path
from typing import Any

import pytest
import tomllib
import yaml
from cluster import BINARY, REPOSITORY_ROOT

MONITORING_DIRECTORY = REPOSITORY_ROOT / "deploy/monitoring"
CHART_VALUES = "image=i,secretName=s,store.endpoint=https://s3.example,store.bucket=b"


def run_tool(*command: Any, **options: Any) -> str:
    if shutil.which(command[0]) is None:
        pytest.skip(f"{command[0]} is not installed")
    result = subprocess.run(command, capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def check_queries(queries: list[str], directory: Path) -> None:
    rules = [{"record": f"panel_{index}", "expr": query} for index, query in enumerate(queries)]
    (directory / "rules.yml").write_text(json.dumps({"groups": [{"name": "a", "rules": rules}]}))
    run_tool("promtool", "check", "rules", directory / "rules.yml")


def test_alerts_and_dashboard_use_documented_metrics() -> None:
    reference = (REPOSITORY_ROOT / "docs/metrics.md").read_text()
    text = "".join(path.read_text() for path in MONITORING_DIRECTORY.iterdir())
    names = set(re.findall(r"\b(?:pennon|process)_\w+", text))
    names = {re.sub(r"(?<=_seconds)_(bucket|sum|count)$", "", name) for name in names}
    assert names - set(re.findall(r"^\| `(\w+)", reference, re.MULTILINE)) == set()


def test_promtool_accepts_the_alerts_and_the_queries_of_the_dashboard(tmp_path: Path) -> None:
    run_tool("promtool", "test", "rules", MONITORING_DIRECTORY / "alerts_test.yml")
    panels = json.loads((MONITORING_DIRECTORY / "dashboard.json").read_text())["panels"]
    queries = [target["expr"] for panel in panels for target in panel["targets"]]
    queries = [query.replace("$__rate_interval", "1m") for query in queries]
    check_queries(queries, tmp_path)


@pytest.mark.parametrize("encryption", ["tlsSecretName=t", "allowPlaintext=true"])
def test_nodes_accept_the_settings_of_the_chart(encryption: str) -> None:
    arguments = [REPOSITORY_ROOT / "deploy/helm", "--kube-version=1.35.0"]
    arguments.append(f"--set={CHART_VALUES},{encryption}")
    run_tool("helm", "lint", "--strict", *arguments)
    resources = list(yaml.safe_load_all(run_tool("helm", "template", "db", *arguments)))
    assert [resource["kind"] for resource in resources].count("PodDisruptionBudget") == 2
    configs = {}
    for spec in (resource["spec"] for resource in resources if resource["kind"] == "StatefulSet"):
        [container], node_id = (
            spec["template"]["spec"]["containers"],
            str(spec["ordinals"]["start"]),
        )
        variables = {item["name"]: item.get("value", node_id) for item in container["env"]}
        variables = {
            key: text.replace("$(PENNON_NODE_ID)", node_id) for key, text in variables.items()
        }
        role = container["command"][1]
        known_names = re.findall(r"PENNON_\w+", run_tool(BINARY, role, "--help"))
        assert set(variables) - set(known_names) == set()
        configs[role] = tomllib.loads(run_tool(BINARY, role, "--print-config", env=variables))
    addresses = [peer["address"] for peer in configs["catalog"]["peers"]]
    assert addresses == configs["cache"]["catalog_addresses"]
    assert addresses[0] == "db-catalog-1.db-catalog.default.svc:7400"
    assert configs["cache"]["advertised_rpc_address"] == "db-cache-101.db-cache.default.svc:7501"
