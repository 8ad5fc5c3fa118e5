"""`pennon indexer`, the index API, and index builds beside writers and compaction."""

import asyncio
import os
import random
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import lance_namespace
import numpy as np
import pyarrow as pa
import pytest
from cluster import BINARY, ApiError, RemoteTable, run_indexer, start_cluster, wait_until

import pennon

DIMENSION, WORD_COUNT, CATEGORY_COUNT = 16, 40, 20
INDEX_TYPES = {"vector": "IVF_FLAT", "text": "INVERTED", "number": "BTREE", "category": "BITMAP"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    arguments = ["--store-set", "behavior.latency_ms=[2,5]"]
    with start_cluster(tmp_path_factory.mktemp("indexer"), *arguments) as running_cluster:
        yield running_cluster


@contextmanager
def pause_first_worker(indexer):
    """Stops the worker while it imports pylance, so its build has been claimed and has not run."""

    def find_worker():
        children = Path(f"/proc/{indexer.pid}/task/{indexer.pid}/children").read_text().split()
        for process_id in children:
            with suppress(OSError):
                if "run_job" in Path(f"/proc/{process_id}/cmdline").read_text():
                    return int(process_id)

    worker_id = wait_until(find_worker, "a worker starts")
    os.kill(worker_id, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(worker_id, signal.SIGCONT)


def build_rows(keys, generator):
    vectors = generator.random(len(keys) * DIMENSION, dtype=np.float32)
    words = generator.integers(WORD_COUNT, size=(len(keys), 2))
    return pa.table(
        {
            "id": pa.array(keys, pa.int64()),
            "vector": pa.FixedSizeListArray.from_arrays(vectors, DIMENSION),
            "text": pa.array([f"w{first} w{second}" for first, second in words], pa.string()),
            "number": generator.integers(1000, size=len(keys)),
            "category": generator.integers(CATEGORY_COUNT, size=len(keys)),
        }
    )


def create_table(cluster, name, row_count):
    """Drops the earlier tests' tables, so that a test's indexer works on its table alone."""
    database = pennon.connect(cluster.url, cluster.api_key)
    for other_name in database.list_tables():
        database.drop_table(other_name)
    rows = build_rows(range(row_count), np.random.default_rng(0))
    return database.create_table(name, rows, "id")


def wait_until_indexed(table):
    def is_indexed():
        indexes = table.list_indexes()
        assert [index.error for index in indexes] == [None] * len(indexes)
        return not any(index.is_pending or index.unindexed_row_count for index in indexes)

    wait_until(is_indexed, "every row is indexed")


@contextmanager
def run_writers(table, key_count):
    """Upserts and deletes random keys below `key_count`, in commits that compaction merges."""
    is_stopped = threading.Event()

    def write_rows(seed):
        generator = np.random.default_rng(seed)
        while not is_stopped.is_set():
            keys = generator.choice(key_count, 6, replace=False)
            table.upsert(build_rows(keys[1:], generator))
            table.delete(keys=[int(keys[0])])

    with ThreadPoolExecutor() as executor:
        writers = [executor.submit(write_rows, seed) for seed in (1, 2)]
        try:
            yield
        finally:
            is_stopped.set()
    for writer in writers:
        writer.result()


def check_searches(dataset, generator, **options):
    """Compares an exhaustive search of each index with brute force."""
    rows = dataset.to_table()
    keys = rows["id"].to_numpy()
    vectors = rows["vector"].combine_chunks().flatten().to_numpy().reshape(-1, DIMENSION)
    query = generator.random(DIMENSION, dtype=np.float32)
    distances = ((vectors - query) ** 2).sum(axis=1)
    # The larger k also finds a row that is returned twice, or with an earlier vector.
    for k in (10, 2 * len(keys)):
        nearest = {"column": "vector", "q": query, "k": k, "nprobes": 10_000}
        hits = dataset.to_table(columns=["id", "_distance"], nearest=nearest, **options)
        expected = {keys[index]: distances[index] for index in np.argsort(distances)[:k]}
        assert hits.num_rows == len(expected)
        actual = dict(zip(hits["id"].to_pylist(), hits["_distance"].to_pylist(), strict=True))
        assert actual == pytest.approx(expected, abs=1e-4)

    word = f"w{generator.integers(WORD_COUNT)}"
    hits = dataset.to_table(columns=["id", "_score"], full_text_query=word, **options)
    has_word = [word in text.split() for text in rows["text"].to_pylist()]
    assert sorted(hits["id"].to_pylist()) == sorted(keys[has_word])

    covered_columns = []
    for column, limit in [("number", 1000), ("category", CATEGORY_COUNT)]:
        bound = generator.integers(limit)
        scanner = dataset.scanner(columns=["id"], filter=f"{column} <= {bound}")
        # These indexes store addresses, so a compaction can remove all of their coverage.
        has_coverage = dataset.stats.index_stats(f"{column}_idx")["num_indexed_rows"] > 0
        assert has_coverage or not options.get("fast_search")
        assert f"{column}_idx" in scanner.explain_plan() or not has_coverage
        expected_keys = keys[rows[column].to_numpy() <= bound]
        assert sorted(scanner.to_table()["id"].to_pylist()) == sorted(expected_keys)
        covered_columns += [column] * has_coverage
    return covered_columns


def test_searches_equal_brute_force_beside_writes_compaction_and_indexer_kills(
    cluster, unique_name
):
    table, generator = create_table(cluster, unique_name, 3000), np.random.default_rng(3)
    for column, index_type in INDEX_TYPES.items():
        table.create_index(column, index_type)
    with run_indexer(cluster):
        wait_until_indexed(table)
    first_version = table.describe().version

    def count_commits():
        return cluster.sum_metric("pennon_index_commits_total")

    covered_columns = set()

    def check_until_commit_count(commit_count):
        covered_columns.update(check_searches(table.snapshot().to_lance(), generator))
        return count_commits() >= commit_count

    with run_writers(table, 6000):
        for commit_count in random.Random(0).sample(range(5, 20), 3):
            commit_count += count_commits()
            with run_indexer(cluster), run_indexer(cluster):
                wait_until(lambda n=commit_count: check_until_commit_count(n), "builds commit")
    operations = {it.operation for it in table.list_versions(1000) if it.version > first_version}
    assert "compaction" in operations
    # The plan of each scalar index was checked beside the writers.
    assert covered_columns == {"number", "category"}

    with run_indexer(cluster):
        wait_until_indexed(table)
    check_searches(table.snapshot().to_lance(), generator, fast_search=True)
    assert max(index.segment_count for index in table.list_indexes()) <= 5


def test_build_keeps_its_coverage_across_compactions(cluster, unique_name):
    table = create_table(cluster, unique_name, 2000)
    for key in range(2000, 2020):
        table.append(build_rows([key], np.random.default_rng(key)))
    table.create_index("vector", "IVF_FLAT")
    with run_indexer(cluster) as indexer:
        with pause_first_worker(indexer):
            for key in range(3000, 3040):
                table.append(build_rows([key], np.random.default_rng(key)))
            wait_until(lambda: table.describe().fragment_count < 40, "compaction runs")
            paused_version = table.snapshot().version
        wait_until(lambda: not table.list_indexes()[0].is_pending, "the index is built")
    # The indexer may have added the 40 rows since, so this reads the version of its first build.
    versions = range(paused_version, table.snapshot().version + 1)
    datasets = (table.snapshot(version).to_lance() for version in versions)
    dataset = next(dataset for dataset in datasets if dataset.describe_indices())
    statistics = dataset.stats.index_stats("vector_idx")
    assert (statistics["num_indexed_rows"], statistics["num_unindexed_rows"]) == (2020, 40)


def test_new_rows_are_indexed_beside_a_retraining(cluster, unique_name):
    table, generator = create_table(cluster, unique_name, 1000), np.random.default_rng(5)
    for column, index_type in INDEX_TYPES.items():
        options = {"target_partition_size": 500} if column == "vector" else {}
        table.create_index(column, index_type, **options)
    with run_indexer(cluster):
        wait_until_indexed(table)
    table.append(build_rows(range(1000, 3000), generator))

    def count_partitions():
        statistics = table.snapshot().to_lance().stats.index_stats("vector_idx")
        return {segment["num_partitions"] for segment in statistics["indices"]}

    with run_indexer(cluster) as indexer:
        with pause_first_worker(indexer):
            for start in (500, 2800):
                table.upsert(build_rows(range(start, start + 600), generator))
                wait_until_indexed(table)
            assert count_partitions() == {2}
        wait_until(lambda: count_partitions() == {6}, "the new model replaces the old one")
        check_searches(table.snapshot().to_lance(), generator)
        wait_until_indexed(table)
    check_searches(table.snapshot().to_lance(), generator, fast_search=True)


def test_vector_index_is_retrained_after_growth_from_an_empty_table(cluster, unique_name):
    table = create_table(cluster, unique_name, 0)
    table.create_index("vector", "IVF_PQ", metric="cosine", target_partition_size=500)
    table.create_index("text", "FTS", name="words", stem=False)
    with run_indexer(cluster):
        wait_until_indexed(table)
        for start, end in [(0, 1000), (1000, 4000)]:
            table.append(build_rows(range(start, end), np.random.default_rng(start)))
            wait_until_indexed(table)
    (segment,) = table.snapshot().to_lance().stats.index_stats("vector_idx")["indices"]
    assert (segment["num_partitions"], segment["metric_type"]) == (8, "cosine")


def test_stock_build_commits_after_compactions_without_a_lease(cluster, unique_name):
    table, generator = create_table(cluster, unique_name, 20_000), np.random.default_rng(4)
    for column, index_type in INDEX_TYPES.items():
        table.upsert(build_rows([0], generator))
        dataset = RemoteTable(cluster.api, unique_name).open_lance()
        small_fragment_id = dataset.get_fragments()[-1].fragment_id

        def is_compacted(fragment_id=small_fragment_id):
            for _ in range(20):
                table.upsert(build_rows([generator.integers(1, 6000)], generator))
            return table.snapshot().to_lance().get_fragment(fragment_id) is None

        wait_until(is_compacted, "a fragment of the build is compacted")
        if column == "vector":
            dataset.create_index(column, index_type, num_partitions=4)
        else:
            dataset.create_scalar_index(column, index_type)
    check_searches(table.snapshot().to_lance(), generator)
    assert all(index.indexed_row_count > 19_000 for index in table.list_indexes())


@pytest.mark.parametrize("has_later_write", [False, True])
def test_stock_changes_commit_after_the_indexers(cluster, unique_name, has_later_write):
    table, generator = create_table(cluster, unique_name, 3000), np.random.default_rng(5)
    for column, index_type in INDEX_TYPES.items():
        table.create_index(column, index_type)
    names = ["text_idx", "number_idx", "category_idx"]
    changes = [
        lambda it: it.optimize.optimize_indices(index_names=names, num_indices_to_merge=0),
        lambda it: it.optimize.optimize_indices(index_names=names, num_indices_to_merge=10),
        lambda it: it.create_scalar_index("text", "INVERTED", replace=True),
    ]
    with run_indexer(cluster):
        wait_until_indexed(table)
    for number, change_index in enumerate(changes):
        table.append(build_rows(range(3000 + 100 * number, 3100 + 100 * number), generator))
        dataset = RemoteTable(cluster.api, unique_name).open_lance()
        table.upsert(build_rows(range(20), generator))
        with run_indexer(cluster):
            wait_until_indexed(table)
        if has_later_write:
            table.upsert(build_rows([0], generator))
        change_index(dataset)
        # The committing handle must not keep the manifest that it wrote.
        for reader in (dataset, table.snapshot().to_lance()):
            check_searches(reader, generator)
        for index in table.list_indexes():
            assert index.indexed_row_count + index.unindexed_row_count == 3100 + 100 * number
    assert {it.name: it.segment_count for it in table.list_indexes()}["text_idx"] == 1


def test_stock_rebuild_conflicts_with_a_requested_one(cluster, unique_name):
    table = create_table(cluster, unique_name, 1000)
    dataset = RemoteTable(cluster.api, unique_name).open_lance()
    table.create_index("number", "BITMAP")
    with run_indexer(cluster):
        wait_until_indexed(table)
    with pytest.raises(Exception, match="conflict"):
        dataset.create_scalar_index("number", "BTREE")
    assert [index.index_type for index in table.list_indexes()] == ["BITMAP"]


def test_failing_index_shows_its_error_and_delays_no_other(cluster, unique_name):
    table = create_table(cluster, unique_name, 1000)
    table.create_index("vector", "IVF_PQ", num_sub_vectors=7)
    table.create_index("number", "BTREE")
    with run_indexer(cluster):
        assert wait_until(lambda: table.list_indexes()[1].error, "the build fails")
        assert [index.is_pending for index in table.list_indexes()] == [False, True]
        table.drop_index("vector_idx")
    assert [index.name for index in table.list_indexes()] == ["number_idx"]


def test_invalid_requests_are_refused(cluster, unique_name):
    table = create_table(cluster, unique_name, 10)
    for column, index_type, options in [
        ("text", "IVF_FLAT", {}),
        ("vector", "INVERTED", {}),
        ("vector", "FAST", {}),
        ("vector", "IVF_FLAT", {"metric": "manhattan"}),
        ("vector", "IVF_FLAT", {"ivf_centroids_file": "/file"}),
        ("number", "BTREE", {"stem": True}),
        ("text", "FTS", {"base_tokenizer": "jieba/../model"}),
    ]:
        with pytest.raises(pennon.InvalidInputError):
            table.create_index(column, index_type, **options)
    with pytest.raises(pennon.PennonError, match="no column"):
        table.create_index("absent", "BTREE")
    with pytest.raises(pennon.NotFoundError):
        table.drop_index("absent")
    reader = cluster.api.create_key(unique_name, [], "read")
    with pytest.raises(pennon.PermissionDeniedError):
        pennon.connect(cluster.url, reader.api_key).open_table(unique_name).drop_index("absent")
    command = [BINARY, "indexer", "--url", cluster.url, "--api-key", reader.api_key]
    for python, message in [(sys.executable, b"Write permission"), ("false", b"lacks pylance")]:
        result = subprocess.run([*command, "--python", python], capture_output=True, timeout=60)
        assert (result.returncode, message in result.stderr) == (1, True)
    assert (table.list_indexes(), table.describe().version) == ([], 1)


def test_namespace_routes_and_asyncio_client(cluster, unique_name):
    table, namespace = create_table(cluster, unique_name, 100), cluster.api.connect_namespace()
    request = {"id": [unique_name], "column": "number", "index_type": "BTREE"}
    namespace.create_table_scalar_index(lance_namespace.CreateTableIndexRequest(**request))

    async def create_index():
        database = await pennon.connect_async(cluster.url, cluster.api_key)
        async_table = await database.open_table(unique_name)
        await async_table.create_index("text", "FTS")
        return [(it.name, it.unindexed_row_count) for it in await async_table.list_indexes()]

    assert asyncio.run(create_index()) == [("number_idx", 100), ("text_idx", 100)]
    with run_indexer(cluster):
        wait_until_indexed(table)
    reply = namespace.list_table_indices(lance_namespace.ListTableIndicesRequest(id=[unique_name]))
    assert [(it.columns, it.status) for it in reply.indexes] == [
        (["number"], "done"),
        (["text"], "done"),
    ]
    remote_table = RemoteTable(cluster.api, unique_name)
    assert remote_table.post("index/text_idx/stats")["num_indexed_rows"] == 100
    remote_table.post("index/text_idx/drop")
    with pytest.raises(ApiError, match="404"):
        remote_table.post("index/text_idx/stats")
    assert [it.name for it in table.snapshot().to_lance().describe_indices()] == ["number_idx"]
