"""Commits from unmodified pylance and LanceDB."""

import datetime
import pickle
import random
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import duckdb
import lance
import lance_namespace as models
import lancedb
import lancedb.index
import polars
import pyarrow as pa
import pytest
from botocore.exceptions import ClientError
from cluster import ApiError, Cluster, RemoteTable
from lance.namespace import RestNamespace
from rows import (
    KEYED_SCHEMA,
    keep_row_addresses,
    make_rows,
    scan_and_check_take,
    scan_keys,
    sort_rows,
    upsert_rows,
)

Step = Callable[[lance.LanceDataset], Any]


def draw_step(generator: random.Random, dataset: lance.LanceDataset, revision: int) -> Step:
    """Returns an operation that is valid on `dataset` and on any copy of it."""
    columns = dataset.schema.names
    extra_columns = [name for name in columns if name.startswith("extra")]

    def make_input(keys: list[int]) -> pa.Table:
        rows = make_rows(keys, revision)
        for name in extra_columns:
            rows = rows.append_column(name, pa.array(keys, pa.int64()))
        return rows

    live_keys = sorted(dataset.to_table(columns=["id"])["id"].to_pylist())
    some_keys = generator.sample(live_keys, min(4, len(live_keys)))
    new_keys = list(range(revision * 100, revision * 100 + generator.randint(1, 12)))
    key_filter = f"id IN ({', '.join(map(str, [-1, *some_keys]))})"
    steps: list[Step] = [
        lambda target: target.insert(make_input(new_keys)),
        lambda target: target.delete(key_filter),
        lambda target: target.update({"text": f"'updated {revision}'"}, where=key_filter),
        lambda target: upsert_rows(target, make_input(some_keys + new_keys)),
    ] * 2 + [
        lambda target: target.insert(make_input(new_keys), mode="overwrite"),
        lambda target: target.add_columns({f"extra{revision}": "id + 1"}),
        lambda target: target.create_scalar_index("id", "BTREE"),
        lambda target: target.optimize.optimize_indices(),
        lambda target: target.optimize.compact_files(),
    ]
    if extra_columns:
        name = generator.choice(extra_columns)
        steps.append(lambda target: target.drop_columns([name]))
        steps.append(
            lambda target: target.alter_columns({"path": name, "name": f"{name}_{revision}"})
        )
    return generator.choice(steps)


@pytest.mark.parametrize("creator", ["pennon", "stable_row_ids", "row_addresses", "default"])
@pytest.mark.parametrize("seed", range(3))
def test_random_operations_match_a_local_lance_directory(
    table: RemoteTable, tmp_path: Path, creator: str, seed: int
) -> None:
    generator = random.Random(f"{creator} {seed}")
    rows = make_rows(range(30), schema=KEYED_SCHEMA)
    has_stable_row_ids = creator in ("pennon", "stable_row_ids")
    lance.write_dataset(rows, tmp_path, enable_stable_row_ids=has_stable_row_ids)
    if creator == "pennon":
        table.create(rows, primary_key="id")
    else:
        rows = rows if creator == "default" else keep_row_addresses(rows)
        table.write_lance(rows, "create", enable_stable_row_ids=has_stable_row_ids)

    version_pairs = [(1, 1)]
    for revision in range(1, 25):
        local_dataset = lance.dataset(tmp_path)
        if generator.random() < 0.1:
            local_version, remote_version = generator.choice(version_pairs)
            local_dataset.checkout_version(local_version).restore()
            table.open_lance(remote_version).restore()
        else:
            step = draw_step(generator, local_dataset, revision)
            step(local_dataset)
            step(table.open_lance())
        local_dataset, dataset = lance.dataset(tmp_path), table.open_lance()
        version_pairs.append((local_dataset.version, dataset.version))
        expected_rows = sort_rows(local_dataset.to_table())
        assert (
            sort_rows(scan_and_check_take(table, dataset).drop_columns("_rowid")) == expected_rows
        )
        assert sort_rows(dataset.to_table(filter="id >= 20")) == [
            row for row in expected_rows if row["id"] >= 20
        ]
    dataset.validate()

    expected_pairs = [(row["id"], row["text"]) for row in expected_rows]
    connection = duckdb.connect(config={"autoinstall_known_extensions": False})
    connection.register("result", dataset)
    assert connection.sql("SELECT id, text FROM result ORDER BY id").fetchall() == expected_pairs
    frame = polars.scan_pyarrow_dataset(dataset).select("id", "text").collect()
    assert frame.sort("id").rows() == expected_pairs


def test_lancedb_creates_edits_and_searches_a_table(table: RemoteTable) -> None:
    properties = {"uri": table.api.url, "header.x-api-key": table.api.api_key}
    database = lancedb.connect_namespace("rest", properties)
    created = database.create_table(table.name, make_rows(range(300)))
    created.add(make_rows([300]))
    created.delete("id = 1")
    created.update(where="id = 2", values={"text": "updated"})
    merge = created.merge_insert("id").when_matched_update_all().when_not_matched_insert_all()
    merge.execute(make_rows([3, 301], revision=1))
    created.create_index("id", config=lancedb.index.BTree())
    created.create_index("vector", config=lancedb.index.IvfFlat(num_partitions=2))
    created.tags.create("indexed", created.version)
    created.optimize()

    opened = database.open_table(table.name)
    query = make_rows([3], revision=1)["vector"][0].as_py()
    assert opened.search(query).limit(1).to_list()[0]["text"] == "row 3 revision 1"
    assert opened.search().where("id = 2").to_list()[0]["text"] == "updated"
    assert scan_keys(table) == [key for key in range(302) if key != 1]
    assert list(table.post("tags/list")["tags"]) == ["indexed"]
    database.drop_table(table.name)
    assert table.name not in table.api.get("/v1/table")["tables"]


def test_large_files_are_uploaded_in_parts(table: RemoteTable) -> None:
    generator = random.Random(0)
    rows = pa.table({"id": range(24), "value": [generator.randbytes(1 << 20) for _ in range(24)]})
    table.write_lance(rows, "create")
    assert table.open_lance().to_table() == rows


def test_stock_append_of_an_existing_key_is_refused_with_the_key(table: RemoteTable) -> None:
    table.create(make_rows([4242]), primary_key="id")
    with pytest.raises(OSError, match="4242"):
        table.write_lance(make_rows([1, 4242]), "append")
    assert scan_keys(table) == [4242]


@pytest.mark.parametrize("is_indexed", [False, True])
def test_concurrent_upserts_of_one_new_key_leave_one_row(
    cluster: Cluster, table: RemoteTable, is_indexed: bool
) -> None:
    table.create(make_rows(range(10)), primary_key="id")
    if is_indexed:
        table.open_lance().create_scalar_index("id", "BTREE")
    tables = [RemoteTable(api, table.name) for api in cluster.get_node_apis()[:2]]

    for key in range(100, 106):
        datasets = [writer.open_lance() for writer in tables]
        with ThreadPoolExecutor(2) as executor:
            futures = [
                executor.submit(upsert_rows, dataset, make_rows([key], revision))
                for revision, dataset in enumerate(datasets)
            ]
        errors = [error for future in futures if (error := future.exception())]
        assert len(errors) < 2
        assert all(str(key) in str(error) for error in errors)
        assert scan_keys(table) == [*range(10), *range(100, key + 1)]


def test_commits_without_the_namespace_go_to_the_catalog(table: RemoteTable) -> None:
    table.create(make_rows([1]), primary_key="id")
    description = table.post("describe")
    unpickled = pickle.loads(pickle.dumps(table.open_lance()))
    by_uri = lance.dataset(description["location"], storage_options=description["storage_options"])
    table.insert(make_rows([2]))

    unpickled.insert(make_rows([3]))
    by_uri.insert(make_rows([4]))
    with pytest.raises(OSError, match="key"):
        by_uri.insert(make_rows([2]))

    assert table.take(keys=[1, 2, 3, 4])["id"].to_pylist() == [1, 2, 3, 4]


def test_cleanup_branches_and_detached_commits_are_refused(table: RemoteTable) -> None:
    table.write_lance(make_rows([1]), "create")
    dataset = table.write_lance(make_rows([2]), "overwrite")
    operation = lance.LanceOperation.Append([])

    statistics = dataset.cleanup_old_versions(datetime.timedelta(0), delete_unverified=True)
    assert (statistics.bytes_removed, statistics.failed_deletes > 0) == (0, True)
    with pytest.raises(OSError, match="cannot be written"):
        dataset.create_branch("side")
    with pytest.raises(OSError, match="cannot be written"):
        lance.LanceDataset.commit(dataset, operation, read_version=2, detached=True)

    assert table.get_version() == 2
    assert table.open_lance(1).to_table()["id"].to_pylist() == [1]


def test_no_file_of_a_retained_version_can_be_deleted_or_overwritten(table: RemoteTable) -> None:
    table.create(make_rows(range(10)), primary_key="id")
    table.write_lance(make_rows(range(10, 20)), "append").delete("id = 11")
    table.open_lance().create_scalar_index("id", "BTREE")
    table.delete(keys=[1])
    client, prefix = table.connect_gateway()
    pages = client.get_paginator("list_objects_v2").paginate(Bucket="pennon", Prefix=f"{prefix}/")
    keys = {entry["Key"] for page in pages for entry in page.get("Contents", [])}
    for fragment in table.open_lance().get_fragments():
        keys |= {f"{prefix}/data/{file.path}" for file in fragment.data_files()}
        keys.add(f"{prefix}/{fragment.deletion_file()}")
    directories = {key.removeprefix(prefix).split("/")[1] for key in keys}
    assert directories == {"data", "_deletions", "_indices", "_versions"}

    def overwrite_in_parts(**target: str) -> None:
        target["UploadId"] = client.create_multipart_upload(**target)["UploadId"]
        part = {
            "PartNumber": 1,
            "ETag": client.upload_part(PartNumber=1, Body=b"x", **target)["ETag"],
        }
        client.complete_multipart_upload(MultipartUpload={"Parts": [part]}, **target)

    for key in keys:
        target = {"Bucket": "pennon", "Key": key}
        contents = client.get_object(**target)["Body"].read()
        for change in [
            client.delete_object,
            lambda **target: client.put_object(Body=b"x", **target),
            overwrite_in_parts,
        ]:
            with pytest.raises(ClientError):
                change(**target)
        assert client.delete_objects(Bucket="pennon", Delete={"Objects": [{"Key": key}]})["Errors"]
        assert client.get_object(**target)["Body"].read() == contents
    assert scan_keys(table) == [key for key in range(20) if key not in (1, 11)]


class BatchingNamespace(RestNamespace):  # type: ignore[misc]
    """Holds each `version/create` until `table_count` have arrived, and commits them as a batch."""

    def __init__(
        self, table: RemoteTable, table_count: int, before_commit: Callable[[], Any]
    ) -> None:
        super().__init__(**{"uri": table.api.url, "header.x-api-key": table.api.api_key})
        self.api = table.api
        self.requests: list[dict[str, Any]] = []
        self.errors: list[ApiError] = []
        self.before_commit = before_commit
        self.barrier = threading.Barrier(table_count, self.commit_batch, timeout=60)

    def commit_batch(self) -> None:
        self.before_commit()
        operations = [{"create_table_version": request} for request in self.requests]
        try:
            self.api.post("/v1/table/batch-commit", {"operations": operations})
        except ApiError as error:
            self.errors.append(error)

    def create_table_version(self, request: Any) -> Any:
        if not self.errors:
            self.requests.append(dict(request))
            self.barrier.wait()
        if self.errors:
            raise models.InvalidInputError(str(self.errors[0]))
        return self.describe_table_version({"id": request["id"], "version": request["version"]})


@pytest.mark.parametrize("has_conflict", [False, True])
def test_multi_table_commit_lands_on_all_tables_or_none(
    table: RemoteTable, has_conflict: bool
) -> None:
    tables = [
        RemoteTable(table.api, f"{table.name}_{index}").create(make_rows([0])) for index in range(2)
    ]
    namespace = BatchingNamespace(
        table, 2, lambda: has_conflict and tables[1].insert(make_rows([5]))
    )

    with ThreadPoolExecutor(2) as executor:
        for target in tables:
            arguments = {"namespace_client": namespace, "table_id": [target.name]}
            executor.submit(lance.write_dataset, make_rows([1]), mode="append", **arguments)

    assert [error.body["kind"] for error in namespace.errors] == ["Conflict"] * has_conflict
    expected_keys = [[0], [0, 5]] if has_conflict else [[0, 1], [0, 1]]
    assert [scan_keys(target) for target in tables] == expected_keys


def test_refused_removal_of_the_directory_keeps_the_tags(table: RemoteTable) -> None:
    dataset = table.create(make_rows([0])).open_lance()
    dataset.tags.create("first", 1)
    with pytest.raises((OSError, ValueError), match="cannot be deleted"):
        lance.LanceDataset.drop(dataset.uri, dataset.latest_storage_options())
    assert list(table.open_lance().tags.list()) == ["first"]
