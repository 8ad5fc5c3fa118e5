"""Writes stay within a node's memory budget, whatever their number and their decoded size."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from cluster import ApiError, Cluster, RemoteTable, start_cluster, wait_until
from node_process import read_peak_resident_bytes

import pennon

MEMORY_BYTES = 256 << 20


def test_concurrent_and_expanding_writes_stay_within_the_memory_budget(tmp_path: Path) -> None:
    arguments = ["--cache-nodes", "1", "--catalog-nodes", "1", "--memory-bytes", str(MEMORY_BYTES)]
    with start_cluster(
        tmp_path, *arguments, "--store-set", "behavior.latency_ms=[5,10]"
    ) as cluster:
        random = np.random.default_rng(0)
        rows = pa.table({"value": [random.bytes(4000) for _ in range(6000)]})
        table = pennon.connect(cluster.url, api_key=cluster.api_key).create_table("t", rows.schema)
        indices = pa.array(np.zeros(40_000, np.int32))
        repeated = pa.table({"value": pa.DictionaryArray.from_arrays(indices, [bytes(8000)])})
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(table.append, [repeated] + [rows] * 15))
        assert table.describe().row_count == 130_000

        sink, options = pa.BufferOutputStream(), pa.ipc.IpcWriteOptions(compression="zstd")
        with pa.ipc.new_stream(sink, rows.schema, options=options) as writer:
            writer.write_table(repeated.cast(rows.schema))
        with pytest.raises(ApiError, match="smaller record batches"):
            RemoteTable(cluster.api, "t").post("insert", bytes(sink.getvalue()))

        assert read_peak_resident_bytes(cluster.get_nodes("cache")[0]) <= MEMORY_BYTES


def test_null_tensors_are_compacted_and_fetched_within_the_memory_budget(tmp_path: Path) -> None:
    memory_bytes, row_count = 2 * MEMORY_BYTES, 3000
    arguments = ["--cache-nodes=1", "--catalog-nodes=1", f"--memory-bytes={memory_bytes}"]
    with start_cluster(tmp_path, *arguments, "--store-set=behavior.latency_ms=[0,0]") as cluster:
        schema = pa.schema({"id": pa.int64(), "image": pa.list_(pa.float32(), 100_000)})
        db = pennon.connect(cluster.url, api_key=cluster.api_key)
        table = db.create_table("t", schema, primary_key="id")
        with table.pause_compaction():
            table.append(pa.table({"id": np.arange(row_count)}))
            assert table.describe().fragment_count > 32
        wait_until(lambda: table.describe().fragment_count <= 32, "the fragments are merged")

        rows = RemoteTable(cluster.api, "t").take(keys=list(range(1024)))
        assert rows["id"].to_pylist() == list(range(1024))
        assert rows["image"].null_count == 1024
        assert read_peak_resident_bytes(cluster.get_nodes("cache")[0]) <= memory_bytes


def test_bulk_delete_by_row_id_writes_the_keys_of_its_rows(
    cluster: Cluster, unique_name: str
) -> None:
    keys = np.random.default_rng(0).permutation(200_000)
    database = pennon.connect(cluster.url, api_key=cluster.api_key)
    table = database.create_table(unique_name, pa.table({"id": keys}), primary_key="id")
    snapshot = table.snapshot()
    table.delete(row_ids=range(1, 200_000, 2))
    for index in [1, 8191, 100_001, 199_999]:
        with pytest.raises(pennon.ConflictError):
            snapshot.upsert([{"id": int(keys[index])}])
        snapshot.upsert([{"id": int(keys[index - 1])}])
    assert table.get(keys[:60_000].tolist())["id"].to_pylist() == keys[:60_000:2].tolist()
