"""Fetches after a Lance client's changes: they equal Lance's scan, and load no row page again."""

import json
import random
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import lance
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from cluster import Cluster, RemoteTable, start_cluster, wait_until

Change = Callable[[lance.LanceDataset], object]

POINT = pa.struct({"x": pa.int32(), "label": pa.string(), "y": pa.float64()})
SCHEMA = pa.schema(
    [
        pa.field("id", pa.int64(), False, {"lance-schema:unenforced-primary-key": "true"}),
        ("count", pa.int32()),
        ("text", pa.string()),
        ("rank", pa.int32()),
        ("vector", pa.list_(pa.float32(), 4)),
        ("meta", pa.struct({"flag": pa.bool_(), "point": POINT, "name": pa.string()})),
        ("points", pa.list_(POINT)),
        ("document", pa.json_()),
        ("kind", pa.dictionary(pa.int32(), pa.string())),
    ]
)
STORE_LOADS = "pennon_row_extent_store_loads_total"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Its counters see only the tests of this module."""
    with start_cluster(tmp_path_factory.mktemp("schemas"), "--cache-nodes=2") as cluster:
        yield cluster


def build_rows(ids: range, has_null_structs: bool = True) -> pa.Table:
    generator = random.Random(ids.start)

    def choose(value: Any, may_be_null: bool = True) -> Any:
        return None if may_be_null and generator.random() < 0.2 else value

    def build_point() -> Any:
        x = generator.randrange(1000)
        point = {"x": choose(x), "label": choose("p" * (x % 5)), "y": choose(x / 4)}
        return choose(point, has_null_structs)

    def build_row(key: int) -> dict[str, Any]:
        meta = {"flag": choose(key % 3 == 0), "point": build_point(), "name": choose(f"n{key}")}
        return {
            "id": key,
            "count": choose(key * 3),
            "text": choose(f"text {key}"),
            "rank": choose(-key),
            "vector": choose([key, 0.5, -1, 2]),
            "meta": choose(meta, has_null_structs),
            "points": choose([build_point() for _ in range(key % 4)]),
            "document": choose(json.dumps({"k": key}, separators=(",", ":"))),
            "kind": choose("abc"[key % 3]),
        }

    rows = [build_row(key) for key in ids]
    return pa.table([pa.array([row[it.name] for row in rows], it.type) for it in SCHEMA], SCHEMA)


def create_table(table: RemoteTable, file_version: str = "2.2") -> None:
    """Has one file of a Lance client, with a deleted row, and one of Pennon."""
    has_null_structs = file_version != "2.0"
    options = {"data_storage_version": file_version, "enable_stable_row_ids": True}
    table.write_lance(build_rows(range(60), has_null_structs), "create", **options)
    table.post("lease/acquire", {"kind": "compaction", "duration_s": 600})
    table.insert(build_rows(range(60, 100), has_null_structs))
    table.delete(keys=[7])


def check_fetches(cluster: Cluster, table: RemoteTable, version: int) -> None:
    dataset = table.open_lance(version)
    expected = dataset.to_table(with_row_id=True)
    selectors = {"row_ids": expected["_rowid"].to_pylist(), "keys": expected.column(0).to_pylist()}
    for api in cluster.get_node_apis():
        for name, values in selectors.items():
            for columns in [dataset.schema.names, dataset.schema.names[::-2]]:
                request = {name: values, "version": version, "columns": columns}
                rows = RemoteTable(api, table.name).take(**request)
                assert rows.to_pylist() == expected.select([*columns, "_rowid"]).to_pylist()
        rows = RemoteTable(api, table.name).take(row_ids=selectors["row_ids"][::9], version=version)
        assert rows.to_pylist() == expected.to_pylist()[::9]


def alter(**alteration: Any) -> Change:
    changes: Any = alteration
    return lambda dataset: dataset.alter_columns(changes)


def drop(*columns: str) -> Change:
    return lambda dataset: dataset.drop_columns(list(columns))


def add(columns: Any) -> Change:
    return lambda dataset: dataset.add_columns(columns)


def replace_column(name: str, expression: str) -> Change:
    """Rewrites one column in place, which marks its field as replaced in the other files."""

    def change_table(dataset: lance.LanceDataset) -> None:
        updated_fragments, field_ids = [], list[int]()
        for fragment in dataset.get_fragments():
            values = fragment.to_table(columns={"id": "id", name: expression})
            metadata, field_ids = fragment.update_columns(values, "id")
            updated_fragments.append(metadata)
        operation = lance.LanceOperation.Update(
            updated_fragments=updated_fragments, fields_modified=field_ids
        )
        lance.LanceDataset.commit(dataset, operation, read_version=dataset.version)

    return change_table


def add_struct_field(dataset: lance.LanceDataset) -> None:
    values = [{"added": index} for index in range(dataset.count_rows())]
    dataset.add_columns(pa.table({"meta": values}))


def compact(dataset: lance.LanceDataset) -> None:
    assert dataset.optimize.compact_files().fragments_removed


def restore_version(version: int) -> Change:
    return lambda dataset: dataset.checkout_version(version).restore()


WARM_CHANGES: dict[str, list[Change]] = {
    "null_columns": [add(pa.field("a", pa.int32())), add(pa.field("b", POINT))],
    "renames": [alter(path="id", name="key"), alter(path="meta.point.x", name="z")],
    "swapped_names": [
        alter(path="count", name="temporary"),
        alter(path="rank", name="count"),
        alter(path="temporary", name="rank"),
    ],
    "drops": [drop("count"), drop("text", "kind"), drop("meta"), drop("document")],
    "nested_drops": [drop("meta.point.label"), drop("meta.flag"), drop("meta.point"), drop("meta")],
    "drop_in_a_list": [drop("points.item.label")],
    "reused_name": [
        drop("count"),
        add(pa.field("count", pa.int32())),
        drop("count"),
        add({"count": "concat(text, '!')"}),
    ],
    "reused_field_id": [add({"a": "id + 1"}), drop("a"), add({"a": "concat(text, '!')"})],
    "casts": [alter(path="count", data_type=pa.int64()), alter(path="rank", data_type=pa.int16())],
    "metadata": [lambda dataset: dataset.update_field_metadata({"text": {"unit": "none"}})],
    "replaced_column": [replace_column("count", "count + 1"), replace_column("text", "'new'")],
    "compaction": [add({"a": "id + 1"}), drop("text"), compact, drop("count")],
    "restores": [drop("count"), add({"a": "id"}), restore_version(3), restore_version(5)],
}
# The columns that these change are loaded again.
OTHER_CHANGES: dict[str, list[Change]] = {
    "struct_backfill": [add_struct_field, drop("meta.flag", "meta.point", "meta.name")],
    "replaced_field_id_is_reused": [
        replace_column("kind", "kind"),
        drop("kind"),
        add({"other": "id + 1"}),
    ],
    "many_files": [add({f"a{index}": f"id + {index}"}) for index in range(8)],
    "overwrite": [
        drop("count"),
        lambda dataset: dataset.insert(pa.table({"id": [1], "count": ["a"]}), mode="overwrite"),
    ],
}


def apply_changes(cluster: Cluster, table: RemoteTable, changes: list[Change]) -> None:
    """Checks each version when it is the head, and again at the end."""
    versions = [table.get_version()]
    for change in changes:
        change(table.open_lance())
        versions.append(table.get_version())
        check_fetches(cluster, table, versions[-1])
    for version in versions:
        check_fetches(cluster, table, version)


@pytest.mark.parametrize("file_version", ["2.0", "2.2"])
@pytest.mark.parametrize("name", WARM_CHANGES)
def test_change_loads_no_row_page(
    cluster: Cluster, table: RemoteTable, name: str, file_version: str
) -> None:
    create_table(table, file_version)
    check_fetches(cluster, table, table.get_version())
    load_count = cluster.sum_metric(STORE_LOADS)
    apply_changes(cluster, table, WARM_CHANGES[name])
    assert cluster.sum_metric(STORE_LOADS) == load_count


@pytest.mark.parametrize("name", OTHER_CHANGES)
def test_fetch_equals_the_scan(cluster: Cluster, table: RemoteTable, name: str) -> None:
    create_table(table)
    apply_changes(cluster, table, OTHER_CHANGES[name])


def test_null_field_of_a_struct_loads_no_row_page(cluster: Cluster, table: RemoteTable) -> None:
    create_table(table)
    check_fetches(cluster, table, table.get_version())
    load_count = cluster.sum_metric(STORE_LOADS)
    nested_field = pa.field("meta", pa.struct({"point": pa.struct({"w": pa.int8()})}))
    changes = [
        add(pa.field("meta", pa.struct({"added": pa.string()}))),
        add(nested_field),
        drop("meta.point.x", "meta.point.label", "meta.point.y"),
    ]
    apply_changes(cluster, table, changes)
    assert cluster.sum_metric(STORE_LOADS) == load_count


@pytest.mark.parametrize("disk_bytes", ["0", "256MiB"])
def test_every_version_is_right_after_a_restart(tmp_path: Path, disk_bytes: str) -> None:
    """With no disk the groups are decoded from the store, and with one they need no load."""
    arguments = ["--cache-nodes=2", f"--disk-bytes={disk_bytes}"]
    names = ["nested_drops", "drop_in_a_list", "reused_name", "replaced_column", "casts"]
    with start_cluster(tmp_path, *arguments) as cluster:
        for name in names:
            create_table(RemoteTable(cluster.api, name))
            for change in WARM_CHANGES[name]:
                change(RemoteTable(cluster.api, name).open_lance())
    with start_cluster(tmp_path, *arguments) as cluster:
        for name in names:
            table = RemoteTable(cluster.api, name)
            for version in range(table.get_version(), 2, -1):
                check_fetches(cluster, table, version)
        assert (cluster.sum_metric(STORE_LOADS) == 0) == (disk_bytes != "0")


def test_writes_and_merges_use_the_rows_of_earlier_schemas(
    cluster: Cluster, table: RemoteTable
) -> None:
    table.create(build_rows(range(10)))
    lease = table.post("lease/acquire", {"kind": "compaction", "duration_s": 600})
    for first_id in range(10, 400, 10):
        table.insert(build_rows(range(first_id, first_id + 10)))
    check_fetches(cluster, table, table.get_version())
    load_count = cluster.sum_metric(STORE_LOADS)
    for change in [drop("count", "meta.flag"), add({"a": "id * 2"}), add(pa.field("b", POINT))]:
        change(table.open_lance())
    expected = table.open_lance().to_table().to_pylist()
    table.upsert(pa.table({"id": [3], "text": ["new"]}))
    expected[3]["text"] = "new"
    version = table.get_version()
    table.post("lease/release", lease)
    wait_until(lambda: table.get_version() > version, "fragments are merged")

    assert table.open_lance().to_table().sort_by("id").to_pylist() == expected
    check_fetches(cluster, table, table.get_version())
    assert cluster.sum_metric(STORE_LOADS) == load_count


def test_multipart_upload_fills_the_cache(cluster: Cluster, table: RemoteTable) -> None:
    generator = random.Random(0)
    rows = pa.table({"id": range(6000), "data": [generator.randbytes(3000) for _ in range(6000)]})
    load_count = cluster.sum_metric(STORE_LOADS)
    dataset = table.write_lance(rows, "create", enable_stable_row_ids=True)

    @lance.batch_udf()
    def reverse_data(batch: pa.RecordBatch) -> pa.RecordBatch:
        return pa.record_batch({"reversed": pc.binary_reverse(batch["data"])})

    dataset.add_columns(reverse_data)
    expected = rows.append_column("reversed", pc.binary_reverse(rows["data"]))
    assert table.take(row_ids=list(range(6000))).drop_columns("_rowid").equals(expected)
    assert cluster.sum_metric(STORE_LOADS) == load_count


@pytest.mark.parametrize("file_version", ["legacy", "2.0", "2.1", "2.2"])
def test_packed_struct_and_map_survive_changes_of_other_columns(
    cluster: Cluster, table: RemoteTable, file_version: str
) -> None:
    pair = pa.struct({"low": pa.int32(), "high": pa.int64()})
    metadata = {} if file_version == "legacy" else {"lance-encoding:packed": "true"}
    fields = [SCHEMA.field("id"), ("a", pa.string()), pa.field("pair", pair, metadata=metadata)]
    values = [{"id": key, "a": f"a{key}", "pair": {"low": key, "high": -key}} for key in range(30)]
    rows = pa.Table.from_pylist(values, pa.schema(fields))
    rows = rows.append_column("b", pa.array(range(100, 130)))
    if file_version == "2.2":
        entries = [[("k", key)] * (key % 2) for key in range(30)]
        rows = rows.append_column("map", pa.array(entries, pa.map_(pa.string(), pa.int32())))
    table.write_lance(rows, "create", data_storage_version=file_version)
    changes = [drop("a"), add({"c": "b + 1"}), drop("pair"), alter(path="b", name="a"), drop("a")]
    apply_changes(cluster, table, changes)


def test_client_deletes_rows_after_a_replaced_column(cluster: Cluster, table: RemoteTable) -> None:
    create_table(table)
    table.upsert(pa.table({"id": [50, 3, 20, 9], "rank": [1, 2, 3, 4]}))
    changes: list[Change] = [
        replace_column("count", "count + 1"),
        lambda dataset: dataset.delete("id IN (1, 3, 70)"),
        lambda dataset: dataset.update({"rank": "0"}, "id IN (2, 9, 71)"),
    ]
    apply_changes(cluster, table, changes)
