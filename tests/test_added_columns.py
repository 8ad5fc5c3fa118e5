"""`add_columns` and a backfill through `update`, beside other writers."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pytest
from cluster import ApiError, start_cluster, wait_until
from rows import make_rows, scan_and_check_take

import pennon

NEW_COLUMNS = pa.schema(
    {
        "vector_2": pa.list_(pa.float32(), 2),
        "source": pa.struct({"name": pa.string(), "tags": pa.list_(pa.string())}),
    }
)


@pytest.fixture
def memories(cluster, table):
    database = pennon.connect(cluster.url, cluster.api_key)
    return database.create_table(table.name, make_rows(range(2000)), "id")


def test_backfill_loses_no_edit_of_writers_that_do_not_know_the_columns(cluster, table, memories):
    old_table = pennon.connect(cluster.url, cluster.api_key).open_table(table.name)
    old_dataset, texts, is_stopped = table.open_lance(), {}, False

    def run_writer(index):
        for revision in itertools.takewhile(lambda _: not is_stopped, itertools.count(1)):
            rows = make_rows([(8 * revision * 37 + index) % 2000], revision)
            old_table.upsert(rows if index % 2 else rows.select(["id", "text"]))
            texts[rows["id"][0].as_py()] = rows["text"][0].as_py()

    with ThreadPoolExecutor(8) as executor:
        writers = [executor.submit(run_writer, index) for index in range(8)]
        try:
            wait_until(lambda: len(texts) > 20, "edits land")
            memories.add_columns(NEW_COLUMNS)
            for start in range(0, 2000, 500):
                memories.update(
                    [{"id": it, "vector_2": [it, 1]} for it in range(start, start + 500)]
                )
        finally:
            is_stopped = True
    for writer in writers:
        writer.result()
    old_dataset.insert(make_rows([2000]))
    dataset = table.open_lance()
    dataset.validate()
    rows = scan_and_check_take(table, dataset).sort_by("id")
    assert rows["vector_2"].to_pylist() == [*([key, 1] for key in range(2000)), None]
    assert rows["source"].null_count == 2001
    assert {key: rows["text"][key].as_py() for key in texts} == texts


def test_new_column_has_no_value_of_a_dropped_one(table, memories):
    table.open_lance().drop_columns(["vector"])
    table.post("add_null_columns", pa.Table.from_batches([], pa.schema({"vector": pa.string()})))
    table.open_lance().add_columns({"rank": "id + 1"})
    memories.update([{"id": 1, "vector": "new"}])
    rows = scan_and_check_take(table, table.open_lance()).sort_by("id")
    assert rows["vector"].to_pylist() == [None, "new", *[None] * 1998]
    assert rows["rank"].to_pylist() == list(range(1, 2001))


def test_repeat_gets_its_outcome_and_invalid_columns_are_refused(cluster, table, memories):
    transaction_id = pennon.connect(cluster.url, cluster.api_key).create_transaction_id()
    for _ in range(2):
        assert memories.add_columns(NEW_COLUMNS, transaction_id=transaction_id).version == 2
    key_metadata = {"lance-schema:unenforced-primary-key": "true"}
    for columns, message in [
        (pa.field("text", pa.string()), "already has"),
        (pa.field("rank", pa.int64(), nullable=False), "must be nullable"),
        (pa.field("_rowid", pa.int64()), "reserved"),
        (pa.field("other_id", pa.int64(), metadata=key_metadata), "(?i)primary key"),
        (pa.schema([("a", pa.int64()), ("a", pa.int64())]), "a"),
        (pa.schema([]), "empty"),
    ]:
        with pytest.raises(pennon.InvalidInputError, match=message):
            memories.add_columns(columns)
    with pytest.raises(ApiError, match="no rows"):
        table.post("add_null_columns", pa.table({"rank": [1]}))
    assert table.get_version() == 2


def test_update_of_many_segments_keeps_the_order_and_the_other_columns(tmp_path):
    """The node has the memory to stage several segments at once."""
    keys = np.random.default_rng(0).permutation(40_000)
    vectors = pa.FixedSizeListArray.from_arrays(np.repeat(keys, 1024).astype(np.float32), 1024)
    with start_cluster(tmp_path, "--memory-bytes", str(4 << 30)) as cluster:
        database = pennon.connect(cluster.url, cluster.api_key)
        table = database.create_table(
            "t", pa.table({"id": range(39_000), "rank": range(39_000)}), "id"
        )
        table.add_columns(pa.field("vector", vectors.type))
        rows = pa.table({"id": keys, "vector": vectors})
        invalid_rows = rows.append_column("rank", pa.array([*[0.0] * 39_900, *[0.5] * 100]))
        with pytest.raises(pennon.InvalidInputError, match=f"key {keys[39_900]}"):
            table.update(pa.Table.from_batches(invalid_rows.to_batches(1000)))
        result = table.update(pa.Table.from_batches(rows.to_batches(1000)))
        assert (result.version, result.row_ids) == (3, list(keys[keys < 39_000]))
        stored = table.snapshot().to_lance().to_table().sort_by("id")
        assert stored["rank"].to_pylist() == list(range(39_000))
        values = stored["vector"].combine_chunks().flatten().to_numpy()
        assert np.array_equal(values, np.repeat(np.arange(39_000), 1024))
