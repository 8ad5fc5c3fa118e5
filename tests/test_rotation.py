"""Certificates, secrets and the store's credentials change under load, and no request fails."""

import json
import os
import ssl
import subprocess
import time
from pathlib import Path

import pytest
import tomllib
from cluster import Api, ApiError, Cluster, RemoteTable, run_command, start_cluster, wait_until
from node_process import read_metric, stop_node
from rolling import NodeRestarter, build_load_steps, repeat_in_background
from rows import make_rows

import pennon


def create_certificate(directory: Path, name: str) -> tuple[str, str]:
    """Returns a self-signed certificate for loopback, and its key."""
    certificate_file, key_file = directory / f"{name}.crt", directory / f"{name}.key"
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1"
    command += f" -subj /CN={name} -addext subjectAltName=IP:127.0.0.1"
    command += " -addext basicConstraints=CA:FALSE"
    arguments = [*command.split(), "-keyout", key_file, "-out", certificate_file]
    subprocess.run(arguments, check=True, capture_output=True)
    return certificate_file.read_text(), key_file.read_text()


def replace_file(path: Path, text: str) -> None:
    path.with_suffix(".new").write_text(text)
    path.with_suffix(".new").replace(path)


def list_served_certificates(cluster: Cluster) -> set[str]:
    nodes = cluster.get_nodes("catalog") + cluster.get_nodes("cache")
    addresses = [node[key] for node in nodes for key in ["rpc_address", "metrics_address"]]
    addresses += [node["url"].removeprefix("https://") for node in cluster.get_nodes("cache")]
    ports = [int(address.rpartition(":")[2]) for address in addresses]
    return {ssl.get_server_certificate(("127.0.0.1", port), timeout=30) for port in ports}


def test_certificate_and_authority_are_replaced_without_a_restart(tmp_path: Path) -> None:
    old_certificate, old_key = create_certificate(tmp_path, "old")
    new_certificate, new_key = create_certificate(tmp_path, "new")
    (tmp_path / "data").mkdir()
    certificate_file, key_file = tmp_path / "data/tls.crt", tmp_path / "data/tls.key"
    ca_file, client_ca_file = tmp_path / "ca.crt", tmp_path / "client-ca.crt"
    certificate_file.write_text(old_certificate)
    key_file.write_text(old_key)
    ca_file.write_text(old_certificate)
    client_ca_file.write_text(old_certificate + new_certificate)
    options = [
        f"--{role}-set=tls.ca_file={json.dumps(str(ca_file))}" for role in ["cache", "catalog"]
    ]
    with start_cluster(tmp_path, "--tls", *options) as cluster:
        cluster.ready["ca_file"] = str(client_ca_file)
        steps = build_load_steps(cluster, cluster.api_key, ca_file=client_ca_file)
        log_file = Path(cluster.get_nodes("cache")[0]["log_file"])
        with repeat_in_background(*steps):
            replace_file(ca_file, old_certificate + new_certificate)
            replace_file(certificate_file, new_certificate)

            def has_logged_mismatch() -> bool:
                assert list_served_certificates(cluster) == {old_certificate}
                return "cannot reload the TLS files" in log_file.read_text()

            wait_until(
                has_logged_mismatch, "a node has found that the key is not the certificate's"
            )
            replace_file(key_file, new_key)
            wait_until(
                lambda: list_served_certificates(cluster) == {new_certificate}, "it is served"
            )
            replace_file(ca_file, new_certificate)
            # The nodes then open new connections to each other, which need the new authority.
            leader_id = run_command(cluster, "status")["leader_id"]
            stop_node(
                next(node for node in cluster.get_nodes("catalog") if node["id"] == leader_id)
            )
            run_command(cluster, "namespaces", "create", "after")


def test_cluster_secret_and_root_key_rotate_in_three_rolling_restarts(tmp_path: Path) -> None:
    with start_cluster(tmp_path) as cluster, NodeRestarter(cluster) as restarter:
        config = tomllib.loads(Path(restarter.nodes[0]["config_file"]).read_text())
        old = {"cluster_secret": config["cluster_secret"], "root_api_key": cluster.api_key}
        new = {"cluster_secret": "new secret", "root_api_key": "new-root-key"}
        application_key = cluster.api.create_key("application", [], "write").api_key
        table = RemoteTable(cluster.api, "table").create(make_rows([1]), primary_key="id")
        table.insert(make_rows([2]))
        dataset = table.open_lance()

        def restart_nodes(primary: dict[str, str], secondary: dict[str, str]) -> None:
            settings = primary | {f"secondary_{key}": value for key, value in secondary.items()}
            for node in restarter.nodes:
                restarter.restart_node(node, file_name_secret=old["cluster_secret"], **settings)

        def count_rows(api_key: str) -> list[int]:
            apis = [Api(node["url"], api_key) for node in cluster.get_nodes("cache")]
            return [RemoteTable(api, "table").open_lance().to_table().num_rows for api in apis]

        with repeat_in_background(*build_load_steps(cluster, application_key)):
            restart_nodes(old, new)
            assert count_rows(old["root_api_key"]) == count_rows(new["root_api_key"]) == [2] * 3
            restart_nodes(new, old)
            # Its credentials and its file names are from before the rotation.
            assert dataset.to_table().num_rows == 2
            restart_nodes(new, {})
        assert count_rows(new["root_api_key"]) == [2] * 3
        with pytest.raises(ApiError, match="unknown or revoked"):
            cluster.api.get("/v1/cluster")
        with pytest.raises(ValueError, match="lacked the necessary privileges"):
            dataset.to_table()


def test_secondary_cluster_secret_needs_a_file_name_secret(tmp_path: Path) -> None:
    option = "--cache-set=secondary_cluster_secret=next"
    with (
        pytest.raises(RuntimeError, match="needs file_name_secret"),
        start_cluster(tmp_path, option),
    ):
        pass


def test_expiring_credentials_are_refreshed_through_failures_of_their_source(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    # The second start has the ports and the keys of the first.
    with start_cluster(tmp_path) as cluster:
        store = cluster.ready["store"]
    (tmp_path / "token").write_text(f"Bearer {store['secret_access_key']}")
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv(
        "AWS_CONTAINER_CREDENTIALS_FULL_URI", f"{store['endpoint']}/_control/credentials"
    )
    monkeypatch.setenv("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", str(tmp_path / "token"))
    options = [
        f"--{role}-set=store.use_environment_credentials=true" for role in ["cache", "catalog"]
    ]
    lifetime_s = 3
    options.append(f"--store-set=behavior.credential_lifetime_s={lifetime_s}")
    with start_cluster(tmp_path, *options) as cluster:
        steps = build_load_steps(cluster, cluster.api_key)
        table = pennon.connect(cluster.url, api_key=cluster.api_key).open_table("load")
        with repeat_in_background(*steps):
            time.sleep(lifetime_s + 1)
            # object_store asks again throughout the last five minutes.
            cluster.set_store_behavior(credential_lifetime_s=290)
            time.sleep(lifetime_s + 1)
            cluster.set_store_behavior(credential_error_rate=1)
            wait_until(
                lambda: (
                    read_metric(cluster.get_leader(), "pennon_store_credential_failures_total") >= 3
                ),
                "several refreshes have failed",
            )
            table.append([{"id": 1, "value": 1}])
            run_command(cluster, "archive")
