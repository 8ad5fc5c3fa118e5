"""Stored data of a released build after a restore and a failed deregistration, for tests/cases.

PENNON_BINARY=path/to/pennon python tests/fault_fixture.py tests/releases/faults/COMMIT.tar.xz
"""

import sys
import tempfile
from pathlib import Path

import pyarrow as pa
import pytest
from bucket import PlainTable
from cluster import ApiError, Cluster, RemoteTable, erase_catalog, run_command
from release_fixture import FAST_STORE, STORED_PATHS, force_snapshots, pack_paths
from store_proxy import StoreProxy, start_proxied_cluster

SETTINGS = [*FAST_STORE, "--catalog-set=default_retention_s=5"]


def fail_deregistration(cluster: Cluster, proxy: StoreProxy, name: str) -> None:
    """Registers a table, changes its tags, and fails a deregistration that has written them."""
    plain_table, table = PlainTable(cluster, f"old/{name}"), RemoteTable(cluster.api, name)
    plain_table.write(pa.table({"id": [1]}), "create")
    tags = plain_table.write(pa.table({"id": [2]}), "append").tags
    for tag, version in {"kept": 1, "deleted": 1, "moved": 1, "raised": 1, "lowered": 2}.items():
        tags.create(tag, version)
    table.post("register", {"location": plain_table.uri})
    head_version = table.insert(pa.table({"id": [3]}))
    table.post("tags/delete", {"tag": "deleted"})
    table.post("tags/create", {"tag": "new", "version": head_version})
    for tag, version in {"moved": head_version, "raised": 2, "lowered": 1}.items():
        table.post("tags/update", {"tag": tag, "version": version})
    proxy.is_refused = lambda method, target: not plain_table.list_objects("_refs/tags/deleted")
    with pytest.raises(ApiError, match="Internal"):
        table.post("deregister")
    proxy.is_refused = lambda method, target: False


def write_fixture(directory: Path, output_path: Path) -> None:
    with start_proxied_cluster(directory, *SETTINGS) as (cluster, _):
        for name in ["vacant", "reused"]:
            table = RemoteTable(cluster.api, name).create(pa.table({"id": ["old"]}))
            table.post("rename", {"new_table_name": f"renamed_{name}"})
        run_command(cluster, "archive")
    erase_catalog(directory)
    with start_proxied_cluster(directory, *SETTINGS) as (cluster, proxy):
        run_command(cluster, "restore")
        RemoteTable(cluster.api, "reused").create(pa.table({"id": ["new"]}))
        fail_deregistration(cluster, proxy, "in_snapshot")
        force_snapshots(cluster)
        fail_deregistration(cluster, proxy, "in_log")
        run_command(cluster, "archive")
        cluster.kill_processes()
    pack_paths(directory / "data", STORED_PATHS, output_path)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory_name:
        write_fixture(Path(directory_name), Path(sys.argv[1]))
