"""After `pennon restore`, every interface treats the lost versions as expired, no version number or
row id is assigned again, and the table can be edited, compacted, exported and registered again.

Promise 3. It runs for a native table, and for registered ones with both manifest naming schemes.
"""

import lance
import pyarrow as pa
import pytest
from support.lance_clients import build_table_options
from support.recoveries import VERSION_STEP
from support.restored_indexes import restore_catalog, start_cluster

import pennon

NAMES = ["native", "v1", "v2"]


def open_dataset(name, version=None):
    options = build_table_options(cluster, name, cluster.caches[0].url)
    return lance.dataset(version=version, **options)


def list_keys(dataset, **options):
    return sorted(dataset.to_table(**options)["id"].to_pylist())


def check_lost_version(table, version):
    with pytest.raises(pennon.NotFoundError):
        table.snapshot(version).to_lance()
    with pytest.raises(ValueError, match=r"(?i)not found|does not exist"):
        open_dataset(table.name, version)
    for route, body in [("version/describe", {}), ("tags/create", {"tag": "lost"})]:
        response = cluster.post(f"table/{table.name}/{route}", {"version": version, **body})
        assert response.status_code == 404, response.text
    with pytest.raises(pennon.PennonError, match="lost"):
        table.delete(row_ids=[1], base_version=version)


with start_cluster() as cluster:
    storage_options = cluster.get_storage_options()
    rows = pa.table({"id": range(10)})
    cluster.connect().create_table("native", rows)
    for name in ["v1", "v2"]:
        location = f"s3://{cluster.store['bucket']}/imports/{name}"
        lance.write_dataset(
            rows, location, storage_options=storage_options, enable_v2_manifest_paths=name == "v2"
        )
        cluster.post(f"table/{name}/register", {"location": location}).raise_for_status()
    for name in NAMES:
        open_dataset(name).create_scalar_index("id", "BTREE")
    cluster.require_command("archive")
    lost_commits, segments = {}, {}
    for name in NAMES:
        lost_commits[name] = cluster.connect().open_table(name).append([{"id": 10}])
        dataset = open_dataset(name)
        fragment_ids = [fragment.fragment_id for fragment in dataset.get_fragments()]
        segments[name] = dataset.create_index_uncommitted(
            "id", "BITMAP", name="lost", fragment_ids=fragment_ids[:1]
        )
    restore_catalog(cluster)

    for name, lost_commit in lost_commits.items():
        table, last_version = cluster.connect().open_table(name), lost_commit.version - 1
        first_version = table.snapshot().version
        assert first_version == last_version + VERSION_STEP
        for version in [lost_commit.version, first_version - 1]:
            check_lost_version(table, version)
        with pytest.raises(RuntimeError, match="lost in a recovery"):
            open_dataset(name).commit_existing_index_segments("lost", "id", [segments[name]])

        assert table.delete(row_ids=[9], base_version=last_version).version == first_version + 1
        commit = table.append([{"id": 11}])
        assert min(commit.row_ids) > max(lost_commit.row_ids)
        versions = [info["version"] for info in open_dataset(name).versions()]
        assert versions == [*range(1, last_version + 1), *range(first_version, commit.version + 1)]
        assert list_keys(open_dataset(name, last_version)) == list(range(10))
        assert list_keys(open_dataset(name, first_version)) == list(range(10))

        open_dataset(name).insert(pa.table({"id": [12, 13]}))
        open_dataset(name).update({"id": "id + 100"}, "id in (0, 12)")
        open_dataset(name).optimize.optimize_indices()
        open_dataset(name).optimize.compact_files()
        dataset, expected_keys = open_dataset(name), [*range(1, 9), 11, 13, 100, 112]
        dataset.validate()
        assert list_keys(dataset, filter="id > 0") == expected_keys
        row_ids = dataset.to_table(with_row_id=True)["_rowid"].to_pylist()
        assert (
            sorted(table.snapshot(dataset.version).take(row_ids)["id"].to_pylist()) == expected_keys
        )

        response = cluster.post(f"table/{name}/deregister")
        response.raise_for_status()
        location = response.json()["location"]
        exported = lance.dataset(location, storage_options=storage_options)
        assert exported.version >= dataset.version
        assert list_keys(exported) == expected_keys
        exported.insert(pa.table({"id": [14]}))
        cluster.post(f"table/{name}/register", {"location": location}).raise_for_status()

    cluster.require_command("archive")
    for name in NAMES:
        lost_commits[name] = cluster.connect().open_table(name).append([{"id": 15}])
    restore_catalog(cluster)
    for name, lost_commit in lost_commits.items():
        table = cluster.connect().open_table(name)
        commit = table.append([{"id": 16}])
        assert commit.version > lost_commit.version
        assert min(commit.row_ids) > max(lost_commit.row_ids)
        check_lost_version(table, lost_commit.version)
