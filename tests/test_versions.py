"""Native writes, read back at every version by pylance, `take` and `get`."""

import os
import signal
import tempfile
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from cluster import ApiError, Cluster, RemoteTable, start_cluster, wait_until
from hypothesis import HealthCheck, Phase, given, settings
from hypothesis import strategies as st
from rows import make_rows, make_vector, scan_and_check_take, scan_keys, sort_rows

KEY_COUNT = 24
OPERATIONS = st.lists(
    st.tuples(
        st.sampled_from(["append", "upsert", "delete"]),
        st.lists(st.integers(0, KEY_COUNT - 1), min_size=1, max_size=10, unique=True),
        st.integers(0, 2),
    ),
    min_size=6,
    max_size=20,
)

Model = dict[int, dict[str, Any]]


def apply_operation(
    table: RemoteTable, model: Model, kind: str, keys: list[int], revision: int
) -> int | None:
    """Applies one operation to `table` and `model`. Returns its version, unless it was refused."""
    rows = make_rows(keys, revision)
    if kind == "delete":
        for key in keys:
            model.pop(key, None)
        return table.delete(keys=keys)
    if kind == "append" and model.keys() & set(keys):
        with pytest.raises(ApiError, match="DuplicateKey"):
            table.insert(rows)
        return None
    model.update(zip(keys, rows.to_pylist(), strict=True))
    return table.insert(rows) if kind == "append" else table.upsert(rows)


@settings(
    max_examples=10,
    deadline=None,
    database=None,
    phases=[Phase.generate],
    suppress_health_check=list(HealthCheck),
)
@given(operations=OPERATIONS)
def test_scan_take_get_and_model_agree_at_every_version(
    cluster: Cluster, operations: list[tuple[str, list[int], int]]
) -> None:
    name = f"t{uuid.uuid4().hex}"
    tables = [RemoteTable(api, name) for api in cluster.get_node_apis()]
    tables[0].create(make_rows([]), primary_key="id")
    model: Model = {}
    models = {1: dict(model)}
    for revision, (kind, keys, node_index) in enumerate(operations):
        if version := apply_operation(tables[node_index], model, kind, keys, revision):
            models[version] = dict(model)

    # A version that is not in `models` is a compaction, which changes no row.
    model = {}
    seen_row_ids: set[int] = set()
    for version in range(1, tables[0].get_version() + 1):
        model = models.get(version, model)
        expected_rows = [model[key] for key in sorted(model)]
        table = tables[version % len(tables)]
        dataset = table.open_lance(version)
        dataset.validate()
        scanned = scan_and_check_take(table, dataset)
        assert sort_rows(scanned.drop_columns("_rowid")) == expected_rows
        by_key = table.take(keys=list(range(KEY_COUNT)), version=version)
        assert by_key.select(scanned.column_names).to_pylist() == sort_rows(scanned)
        seen_row_ids.update(scanned["_rowid"].to_pylist())
        by_row_id = table.take(row_ids=sorted(seen_row_ids), version=version)
        assert sort_rows(by_row_id) == sort_rows(scanned)


def test_acknowledged_commits_survive_sigkill_of_every_process() -> None:
    acknowledged_versions: dict[int, int] = {}

    def append_until_failure(table: RemoteTable, first_key: int) -> None:
        for key in range(first_key, first_key + 100_000):
            try:
                acknowledged_versions[key] = table.insert(make_rows([key]))
            except Exception:
                return

    with tempfile.TemporaryDirectory() as directory:
        with start_cluster(Path(directory)) as cluster, ThreadPoolExecutor(12) as executor:
            tables = [RemoteTable(api, "durable") for api in cluster.get_node_apis()]
            tables[0].create(make_rows([]), primary_key="id")
            for index in range(12):
                executor.submit(append_until_failure, tables[index % 3], index * 100_000)
            try:
                wait_until(lambda: len(acknowledged_versions) >= 200, "200 commits land")
            finally:
                cluster.kill_processes()

        with start_cluster(Path(directory)) as cluster:
            table = RemoteTable(cluster.api, "durable")
            assert set(scan_keys(table)) >= acknowledged_versions.keys()
            for key, version in acknowledged_versions.items():
                rows = table.take(keys=[key], version=version).drop_columns("_rowid")
                assert rows.to_pylist() == make_rows([key]).to_pylist()


def test_vector_search_finds_rows_that_take_returns_at_that_version(table: RemoteTable) -> None:
    table.create(make_rows(range(500)), primary_key="id")
    dataset = table.open_lance()
    table.upsert(make_rows(range(500), revision=1))

    nearest = {"column": "vector", "q": make_vector(77), "k": 10}
    hits = dataset.to_table(columns=["id", "_distance"], with_row_id=True, nearest=nearest)
    rows = table.take(row_ids=hits["_rowid"].to_pylist(), version=dataset.version, columns=["text"])

    assert hits["id"][0].as_py() == 77
    assert rows["text"].to_pylist() == [f"row {key} revision 0" for key in hits["id"].to_pylist()]


def test_versions_lists_every_version_across_pages(table: RemoteTable) -> None:
    table.create(make_rows([]), primary_key="id")
    with ThreadPoolExecutor(16) as executor:
        last_version = max(executor.map(lambda key: table.insert(make_rows([key])), range(100)))

    versions = [entry["version"] for entry in table.open_lance().versions()]
    assert versions[:last_version] == list(range(1, last_version + 1))

    listed_versions: list[int] = []
    page = table.post("version/list", limit=7)
    while True:
        listed_versions += [entry["version"] for entry in page["versions"]]
        if not page.get("page_token"):
            break
        page = table.post("version/list", limit=7, page_token=page["page_token"])
    assert listed_versions[:last_version] == list(range(1, last_version + 1))


def test_tagged_version_stays_readable_after_its_deletions_version_expires(
    private_cluster: Cluster,
) -> None:
    """Version 1 stays until the next export, which other tables of a shared cluster would delay."""
    table = RemoteTable(private_cluster.api, "t")
    table.create(make_rows(range(100)), primary_key="id", retention_s=1)
    delete_version = table.delete(keys=[3])
    tagged_version = table.insert(make_rows([100]))
    table.post("tags/create", {"tag": "kept", "version": tagged_version})
    table.delete(keys=[4])

    def is_expired() -> bool:
        return bool(table.post("version/list", limit=1)["versions"][0]["version"] > delete_version)

    wait_until(is_expired, "the version that names the deletion file expires", timeout_s=180)
    keys = table.open_lance("kept").to_table()["id"].to_pylist()
    assert sorted(keys) == [key for key in range(101) if key != 3]


def test_node_without_a_catalog_serves_only_pinned_versions(private_cluster: Cluster) -> None:
    table = RemoteTable(private_cluster.api, "table").create(make_rows([1]), primary_key="id")
    rows = table.take(keys=[1], version=1)
    table_id = table.get_id()
    for node in private_cluster.get_nodes("catalog"):
        os.kill(node["pid"], signal.SIGKILL)

    assert table.take(keys=[1], version=1, table_id=table_id) == rows
    # The name may have passed to another table, so a version alone pins nothing.
    for pin in [{}, {"version": 1}, {"table_id": table_id}, {"version": 1, "table_id": 1}]:
        with pytest.raises(ApiError, match="503 Unavailable") as raised:
            table.take(keys=[1], **pin)
        assert raised.value.body["retryable"] is True
