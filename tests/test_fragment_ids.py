"""A table stays writable, and its indexes right, when its 32-bit fragment ids run out."""

from typing import Any

import lance
import pytest
from bucket import PlainTable, append_fragment
from cluster import Cluster, RemoteTable, run_command
from rows import KEYED_SCHEMA, make_rows, make_vector, scan_and_check_take, sort_rows, upsert_rows

FIRST_RECYCLED_ID = 2**30
LAST_ID = 2**32 - 2


class Model:
    """The revision of each key."""

    def __init__(self) -> None:
        self.revisions: dict[int, int] = {}

    def make_rows(self, keys: Any, revision: int = 0) -> Any:
        self.revisions |= dict.fromkeys(keys, revision)
        return make_rows(keys, revision, KEYED_SCHEMA)

    def check_dataset(self, dataset: lance.LanceDataset) -> None:
        """Compares a scan and queries on each index with the model."""
        dataset.validate()
        texts = {key: f"row {key} revision {revision}" for key, revision in self.revisions.items()}
        assert [row["text"] for row in sort_rows(dataset.to_table())] == [
            texts[key] for key in sorted(texts)
        ]
        for key in [7, 103, 104, 105, 204, 350, 1004, 2004]:
            expected = [key] if key in texts else []
            text = texts.get(key, f"row {key} revision 0")
            for condition in [f"id = {key}", f"text = '{text}'"]:
                assert dataset.to_table(["id"], condition)["id"].to_pylist() == expected
            vector = make_vector(key, self.revisions.get(key, 0))
            query = {"column": "vector", "q": vector, "k": 20, "nprobes": 64}
            hits, exact_hits = (
                dataset.to_table(nearest=query | {"use_index": use_index})["id"].to_pylist()
                for use_index in (True, False)
            )
            assert hits == exact_hits


def list_indices(dataset: lance.LanceDataset) -> list[str]:
    return sorted(index.name for index in dataset.describe_indices())


def list_dropped_indices(cluster: Cluster, table: RemoteTable) -> list[str]:
    indices = run_command(cluster, "status")["dropped_indices"]
    return [index["index"] for index in indices if index["table"] == table.name]


def create_exhausted_table(plain_table: PlainTable, model: Model, has_stable_ids: bool) -> None:
    """Has fragments with a low id, with the first ids that are recycled, and with the last id."""
    plain_table.write(model.make_rows(range(100)), "create", enable_stable_row_ids=has_stable_ids)
    for index, fragment_id in enumerate([FIRST_RECYCLED_ID, FIRST_RECYCLED_ID + 1, LAST_ID], 1):
        keys = range(100 * index, 100 * index + 100)
        append_fragment(plain_table, model.make_rows(keys), fragment_id)
    dataset = plain_table.open()
    assert dataset.get_fragments()[-1].fragment_id == LAST_ID
    dataset.create_scalar_index("id", "BTREE")
    dataset.create_scalar_index("text", "BITMAP")
    dataset.create_index("vector", "IVF_FLAT", num_partitions=2)
    dataset.delete("id % 100 = 3 OR (id >= 200 AND id < 300)")
    for key in [3, 103, 303, *range(200, 300)]:
        del model.revisions[key]


@pytest.mark.parametrize("has_stable_ids", [True, False])
def test_table_with_no_fragment_id_left_takes_native_and_stock_writes(
    cluster: Cluster, table: RemoteTable, has_stable_ids: bool
) -> None:
    plain_table, model = PlainTable(cluster, f"existing/{table.name}.lance"), Model()
    create_exhausted_table(plain_table, model, has_stable_ids)
    old_version, old_rows = (
        plain_table.open().version,
        plain_table.open().to_table(with_row_id=True),
    )

    table.post("register", {"location": plain_table.uri})

    dataset = table.open_lance()
    model.check_dataset(dataset)
    assert dataset.to_table() == old_rows.drop_columns("_rowid")
    dropped_names = ["id_idx", "text_idx"] + ([] if has_stable_ids else ["vector_idx"])
    assert list_dropped_indices(cluster, table) == dropped_names
    assert list_indices(dataset) == (["vector_idx"] if has_stable_ids else [])
    if has_stable_ids:
        assert dataset.stats.index_stats("vector_idx")["num_unindexed_rows"] == 0

    # The new fragments get the ids, and their rows the addresses, that the dropped indexes held.
    lease = table.post("lease/acquire", {"kind": "compaction", "duration_s": 600})
    table.insert(model.make_rows(range(1000, 1100)))
    table.write_lance(model.make_rows(range(2000, 2100)), "append")
    table.upsert(model.make_rows([104, 350], revision=1))
    upsert_rows(table.open_lance(), model.make_rows([105, 300], revision=2))
    table.delete(keys=[150])
    del model.revisions[150]
    dataset = table.open_lance()
    assert FIRST_RECYCLED_ID in [fragment.fragment_id for fragment in dataset.get_fragments()]
    model.check_dataset(dataset)
    scan_and_check_take(table, dataset)
    assert scan_and_check_take(table, table.open_lance(old_version)) == old_rows

    dataset.create_scalar_index("id", "BTREE")
    assert list_dropped_indices(cluster, table) == dropped_names[1:]
    assert "ScalarIndexQuery" in dataset.scanner(filter="id = 7").explain_plan()
    dataset.optimize.optimize_indices()
    model.check_dataset(table.open_lance())
    assert table.open_lance().stats.index_stats("id_idx")["num_unindexed_rows"] == 0
    table.open_lance().optimize.compact_files()
    model.check_dataset(table.open_lance())

    table.post("lease/release", {"lease_id": lease["lease_id"]})
    table.post("deregister")
    model.check_dataset(plain_table.open())


def test_stale_stock_writers_follow_a_renumbering(cluster: Cluster, table: RemoteTable) -> None:
    plain_table, model = PlainTable(cluster, f"existing/{table.name}.lance"), Model()
    create_exhausted_table(plain_table, model, has_stable_ids=True)
    table.post("register", {"location": plain_table.uri})
    old_version = table.get_version() - 1
    assert table.open_lance(old_version).get_fragments()[-1].fragment_id == LAST_ID
    old_revisions = dict(model.revisions)

    table.open_lance(old_version).insert(model.make_rows([1000]))
    table.open_lance(old_version).delete("id = 104")
    del model.revisions[104]
    table.upsert(model.make_rows([105], revision=1), base_version=old_version)
    model.check_dataset(table.open_lance())

    # A restore brings the last id back.
    table.open_lance(old_version).restore()
    model.revisions = old_revisions
    table.write_lance(model.make_rows([1001]), "append")
    table.insert(model.make_rows([2000]))
    model.check_dataset(table.open_lance())
    scan_and_check_take(table, table.open_lance())


def test_index_with_a_deferred_remap_stays_right(cluster: Cluster, table: RemoteTable) -> None:
    plain_table, model = PlainTable(cluster, f"existing/{table.name}.lance"), Model()
    plain_table.write(model.make_rows(range(100)), "create")
    append_fragment(plain_table, model.make_rows(range(100, 200)), FIRST_RECYCLED_ID)
    dataset = plain_table.open()
    dataset.create_scalar_index("id", "BTREE")
    dataset.create_index("vector", "IVF_FLAT", num_partitions=2)
    dataset.optimize.compact_files(defer_index_remap=True)
    append_fragment(plain_table, model.make_rows(range(300, 400)), LAST_ID)
    table.post("register", {"location": plain_table.uri})

    table.insert(model.make_rows(range(1000, 1100)))
    table.insert(model.make_rows(range(2000, 2100)))
    model.check_dataset(table.open_lance())
    assert list_dropped_indices(cluster, table) == ["id_idx", "vector_idx"]
    table.open_lance().create_scalar_index("id", "BTREE")
    model.check_dataset(table.open_lance())
    assert table.open_lance().stats.index_stats("id_idx")["num_unindexed_rows"] == 0


def register_indexed_table(cluster: Cluster, table: RemoteTable, last_id: int) -> Model:
    plain_table, model = PlainTable(cluster, f"existing/{table.name}.lance"), Model()
    options = {"enable_stable_row_ids": True, "max_rows_per_file": 50}
    plain_table.write(model.make_rows(range(100)), "create", **options)
    for index, fragment_id in enumerate([FIRST_RECYCLED_ID, FIRST_RECYCLED_ID + 1, last_id], 1):
        keys = range(100 * index, 100 * index + 100)
        append_fragment(plain_table, model.make_rows(keys), fragment_id)
    plain_table.open().create_scalar_index("id", "BTREE")
    # A complete history would show that no id has been recycled.
    plain_table.open().cleanup_old_versions(retain_versions=1)
    table.post("register", {"location": plain_table.uri})
    return model


def test_compaction_into_a_recycled_id_revives_no_index_entry(
    cluster: Cluster, table: RemoteTable
) -> None:
    model = register_indexed_table(cluster, table, LAST_ID)

    table.open_lance().optimize.compact_files()
    table.open_lance().delete("id IN (104, 204)")

    del model.revisions[104], model.revisions[204]
    model.check_dataset(table.open_lance())


def test_index_of_a_table_that_may_have_been_renumbered_is_dropped(
    cluster: Cluster, table: RemoteTable
) -> None:
    model = register_indexed_table(cluster, table, FIRST_RECYCLED_ID + 2)
    dataset = table.open_lance()
    old_dataset = table.open_lance(dataset.version - 1)
    assert (list_indices(old_dataset), list_indices(dataset)) == (["id_idx"], [])
    assert dataset.to_table(with_row_address=True) == old_dataset.to_table(with_row_address=True)
    dataset.create_scalar_index("id", "BTREE")
    assert list_indices(table.open_lance()) == ["id_idx"]
    assert list_dropped_indices(cluster, table) == []

    old_dataset.restore()

    assert list_indices(table.open_lance()) == []
    assert list_dropped_indices(cluster, table) == ["id_idx"]
    model.check_dataset(table.open_lance())


@pytest.mark.parametrize("index_type", ["BTREE", "INVERTED"])
def test_index_build_that_began_before_a_renumbering_is_refused(
    cluster: Cluster, table: RemoteTable, index_type: str
) -> None:
    plain_table, model = PlainTable(cluster, f"existing/{table.name}.lance"), Model()
    plain_table.write(model.make_rows(range(100)), "create", enable_stable_row_ids=True)
    append_fragment(plain_table, model.make_rows(range(100, 200)), FIRST_RECYCLED_ID)
    indexed_version = plain_table.open().version
    # The renumbering then moves no fragment of the build, so Lance sees no conflict.
    plain_table.open().delete("id >= 100")
    model.revisions = dict.fromkeys(range(100), 0)
    append_fragment(plain_table, model.make_rows(range(300, 400)), LAST_ID)
    table.post("register", {"location": plain_table.uri})
    table.insert(model.make_rows(range(1000, 1100)))

    with pytest.raises(RuntimeError, match="have since been recycled"):
        table.open_lance(indexed_version).create_scalar_index("text", index_type)

    model.check_dataset(table.open_lance())
