"""Stored data of a released build, which every later build must open.

To add the fixture of a release, run this file with that release's binary:

    PENNON_BINARY=path/to/pennon python tests/release_fixture.py tests/releases/COMMIT.tar.xz

A fixture holds the directories of three catalog nodes and of the store simulator, and
`expected.json`, which records what that build answered.
"""

import hashlib
import json
import sys
import tarfile
import tempfile
from contextlib import suppress
from pathlib import Path
from typing import Any

import pyarrow as pa
from bucket import LINEAGE_COLUMNS, PlainTable, find_plain_table
from cluster import ApiError, Cluster, RemoteTable, run_command, start_cluster, wait_until
from rows import KEYED_SCHEMA, make_rows, upsert_rows

CENTURY_S = 100 * 365 * 24 * 3600
FAST_STORE = ["--store-set=behavior.latency_ms=[0,0]", "--store-set=behavior.error_rate=0.0"]
WRITER_SETTINGS = [
    *FAST_STORE,
    f"--catalog-set=default_retention_s={CENTURY_S}",
    # Old versions leave the catalog's memory, and only explicit calls archive.
    "--catalog-set=transaction_lifetime_s=4",
    "--catalog-set=archive_interval_ms=4000000000",
    "--catalog-set=cleanup_interval_ms=500",
    "--cache-set=export_interval_s=1",
    "--cache-set=export_requests_per_s=1000",
]
STORED_PATHS = ["cluster.json", "catalog-1", "catalog-2", "catalog-3", "store-sim-0/objects"]
MAX_RECORDED_VERSION_COUNT = 24


def compute_digest(rows: pa.Table) -> str:
    encoded_rows = json.dumps(rows.sort_by("_rowid").to_pylist(), sort_keys=True)
    return hashlib.sha256(encoded_rows.encode()).hexdigest()


def describe_version(table: RemoteTable, version: int) -> dict[str, Any]:
    """What pylance and `take` return at `version`."""
    dataset = table.open_lance(version)
    lineage_columns = LINEAGE_COLUMNS if dataset.has_stable_row_ids else ["_rowid"]
    rows = dataset.to_table(columns=dataset.schema.names + lineage_columns)
    taken_rows = table.take(
        row_ids=rows["_rowid"].to_pylist(), version=version, table_id=table.get_id()
    )
    return {
        "columns": dataset.schema.names,
        "indexes": sorted(index.name for index in dataset.describe_indices()),
        "row_count": rows.num_rows,
        "scan_digest": compute_digest(rows),
        "take_digest": compute_digest(taken_rows),
    }


def list_versions(table: RemoteTable) -> list[int]:
    return [entry["version"] for entry in table.post("version/list", limit=10_000)["versions"]]


def list_tags(table: RemoteTable) -> dict[str, int]:
    return {name: tag["version"] for name, tag in table.post("tags/list")["tags"].items()}


def describe_table(table: RemoteTable) -> dict[str, Any]:
    versions, tags = list_versions(table), list_tags(table)
    step = 1 + len(versions) // MAX_RECORDED_VERSION_COUNT
    samples = sorted({*versions[::step], versions[-1], *tags.values()})
    contents = {str(version): describe_version(table, version) for version in samples}
    return {"versions": versions, "tags": tags, "contents": contents}


def wait_for_compaction(cluster: Cluster, table: RemoteTable) -> None:
    def is_compacted() -> bool:
        history = run_command(cluster, "history", table.name, "--limit", "10000")
        return any(entry["operation"] == "compaction" for entry in history)

    wait_until(is_compacted, f"{table.name} is compacted")


def pause_compaction(table: RemoteTable) -> None:
    table.post("lease/acquire", {"kind": "compaction", "duration_s": 600})


def write_namespace(cluster: Cluster, namespace: str) -> dict[str, str]:
    """Uses every kind of command and commit in `namespace`. Returns its API keys by name."""
    api = cluster.api
    api.post(f"/v1/namespace/{namespace}/create", {"properties": {"owner": namespace}})
    for child in ["empty", "removed"]:
        api.post(f"/v1/namespace/{namespace}${child}/create")
    api.post(f"/v1/namespace/{namespace}$removed/drop")
    api_keys = {
        name: api.create_key(name, [namespace], "read").api_key
        for name in [f"{namespace}-reader", f"{namespace}-revoked"]
    }
    api.send("DELETE", f"/v1/api-keys/{namespace}-revoked")

    def create_table(name: str, rows: pa.Table, **query: Any) -> RemoteTable:
        return RemoteTable(api, f"{namespace}${name}").create(rows, **query)

    edited = create_table("edited", make_rows(range(40)), primary_key="id")
    for key in range(40, 75):
        edited.insert(make_rows([key]))
    wait_for_compaction(cluster, edited)
    pause_compaction(edited)
    edited.post("tags/create", {"tag": "first", "version": 1})
    edited.post("tags/create", {"tag": "moved", "version": 2})
    edited.post("tags/update", {"tag": "moved", "version": edited.upsert(make_rows([1, 80], 1))})
    edited.delete(keys=[2, 41])
    edited.open_lance().create_scalar_index("id", "BTREE")
    edited.open_lance().create_index("vector", "IVF_FLAT", num_partitions=2)
    edited.open_lance().delete("id = 3")
    upsert_rows(edited.open_lance(), make_rows([4, 81], 2, KEYED_SCHEMA))
    edited.delete(keys=[5])

    names = create_table("old_name", pa.table({"id": ["a", "é"], "n": [1, 2]}), primary_key="id")
    pause_compaction(names)
    names.open_lance().add_columns({"double": "n * 2"})
    names.post("rename", {"new_table_name": "string_keys"})

    expiring = create_table("expiring", make_rows(range(10)), retention_s=1)
    pause_compaction(expiring)
    expiring.post("tags/create", {"tag": "kept", "version": 1})
    for key in range(10, 14):
        expiring.write_lance(make_rows([key]), "overwrite")

    for name in ["registered", "registered_unchanged"]:
        plain_table = PlainTable(cluster, f"existing/{namespace}-{name}.lance")
        plain_table.write(make_rows(range(20)), "create").tags.create("original", 1)
        plain_table.write(make_rows(range(20, 30)), "append").delete("id = 7")
        RemoteTable(api, f"{namespace}${name}").post("register", {"location": plain_table.uri})
    RemoteTable(api, f"{namespace}$registered").insert(make_rows([30]))

    create_table("dropped", make_rows(range(5))).post("drop")
    return api_keys


def write_busy_table(cluster: Cluster) -> None:
    """Enough commits for archive checkpoints and a batch of garbage in the archive."""
    table = RemoteTable(cluster.api, "busy").create(pa.table({"id": [0]}), primary_key="id")
    for key in range(1, 1150):
        table.insert(pa.table({"id": [key]}))
    wait_for_compaction(cluster, table)
    pause_compaction(table)


def force_snapshots(cluster: Cluster) -> None:
    """A voter builds a snapshot after 32 MiB of log. Refused commands are logged too."""
    directories = [Path(node["data_dir"]) for node in cluster.get_nodes("catalog")]

    def grow_log() -> bool:
        # A command over 128 KiB is refused before it is logged.
        body = {"properties": {"a": "a" * 120_000}}
        for _ in range(10):
            with suppress(ApiError):
                cluster.api.post("/v1/namespace/refused/create", body)
        return all(any(directory.glob("snapshot-*")) for directory in directories)

    wait_until(grow_log, "every voter has a snapshot")


def archive_and_export(cluster: Cluster, table: RemoteTable) -> None:
    run_command(cluster, "archive")
    find_plain_table(cluster, table).wait_for_version(table.get_version())


def write_cluster(cluster: Cluster) -> dict[str, Any]:
    """Returns the contents of `expected.json`."""
    api_keys = write_namespace(cluster, "in_snapshot")
    run_command(cluster, "archive")
    write_busy_table(cluster)
    archive_and_export(cluster, RemoteTable(cluster.api, "in_snapshot$edited"))
    force_snapshots(cluster)
    api_keys |= write_namespace(cluster, "in_log")
    edited = RemoteTable(cluster.api, "in_log$edited")
    archive_and_export(cluster, edited)
    tables = [RemoteTable(cluster.api, row["name"]) for row in run_command(cluster, "tables")]
    for table in tables:
        if table.name.endswith("$expiring"):
            wait_until(lambda t=table: len(list_versions(t)) == 2, "replaced versions expire")
    run_command(cluster, "archive")
    archived_tables = {table.name: describe_table(table) for table in tables}

    edited.upsert(make_rows([6, 82], revision=3))
    unarchived = RemoteTable(cluster.api, "unarchived").create(make_rows([1]), primary_key="id")
    tables.append(unarchived)
    pause_compaction(unarchived)
    return {
        "api_keys": api_keys,
        "archived_tables": archived_tables,
        "tables": {table.name: describe_table(table) for table in tables},
    }


def pack_paths(data_directory: Path, paths: list[str], output_path: Path) -> None:
    def remove_owner(member: tarfile.TarInfo) -> tarfile.TarInfo:
        member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
        return member

    with tarfile.open(output_path, "w:xz", preset=9) as archive:
        for path in paths:
            archive.add(data_directory / path, path, filter=remove_owner)


def write_fixture(output_path: Path) -> None:
    with tempfile.TemporaryDirectory() as directory_name:
        data_directory = Path(directory_name) / "data"
        with start_cluster(Path(directory_name), *WRITER_SETTINGS) as cluster:
            (data_directory / "expected.json").write_text(json.dumps(write_cluster(cluster)))
            cluster.kill_processes()
        pack_paths(data_directory, ["expected.json", *STORED_PATHS], output_path)


if __name__ == "__main__":
    write_fixture(Path(sys.argv[1]))
