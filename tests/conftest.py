"""Fixtures. Each xdist worker runs one cluster, which its tests share under unique table names."""

import shutil
import uuid
from collections.abc import Iterator
from pathlib import Path

import pytest
import tomllib
from bucket import PlainTable
from cluster import Cluster, RemoteTable, start_cluster

SUBSYSTEMS = tomllib.loads((Path(__file__).parent / "subsystems.toml").read_text())


def pytest_configure(config: pytest.Config) -> None:
    config.addinivalue_line("markers", "timed: a case whose verdict has a short time limit")
    config.addinivalue_line("markers", "heavy: a case that uses several cores or gigabytes")
    for name in SUBSYSTEMS:
        config.addinivalue_line("markers", f"{name}: a subsystem of subsystems.toml")


def pytest_itemcollected(item: pytest.Item) -> None:
    for name, subsystem in SUBSYSTEMS.items():
        if item.path.stem.removeprefix("test_") in subsystem["modules"]:
            item.add_marker(name)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    directory = tmp_path_factory.mktemp("cluster")
    with start_cluster(directory) as running_cluster:
        yield running_cluster
    shutil.rmtree(directory / "data", ignore_errors=True)


@pytest.fixture
def private_cluster(tmp_path: Path) -> Iterator[Cluster]:
    """A cluster for one test that injects faults or counts store requests."""
    with start_cluster(tmp_path) as running_cluster:
        yield running_cluster
    shutil.rmtree(tmp_path / "data", ignore_errors=True)


@pytest.fixture
def unique_name() -> str:
    return f"t{uuid.uuid4().hex[:12]}"


@pytest.fixture
def table(cluster: Cluster, unique_name: str) -> RemoteTable:
    """A table that does not exist yet."""
    return RemoteTable(cluster.api, unique_name)


@pytest.fixture
def plain_table(cluster: Cluster, unique_name: str) -> PlainTable:
    return PlainTable(cluster, f"existing/{unique_name}.lance")
