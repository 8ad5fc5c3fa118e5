"""Vector search through the Python client, the Namespace API and LanceDB's `db://` client."""

import asyncio
import itertools
import json
import time
from concurrent.futures import ThreadPoolExecutor

import lancedb
import numpy as np
import pyarrow as pa
import pytest
from cluster import ApiError, RemoteTable, start_cluster, wait_until
from lance_namespace import QueryTableRequest
from node_process import read_metric, read_peak_resident_bytes
from rows import keep_row_addresses
from search_model import FILTERS, METRICS, Rows

import pennon

DIMENSION, PARTITION_COUNT = 16, 20
SCANNED_ENTRIES = "pennon_search_scanned_entries_total"
SCANNED_VECTORS = "pennon_search_scanned_vectors_total"
COMPARED_ROWS = "pennon_search_compared_rows_total"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    arguments = ["--store-set", "behavior.latency_ms=[2,5]"]
    with start_cluster(tmp_path_factory.mktemp("search"), *arguments) as running_cluster:
        yield running_cluster


@pytest.fixture
def database(cluster):
    return pennon.connect(cluster.url, api_key=cluster.api_key)


@pytest.fixture
def generator():
    return np.random.default_rng(1)


@pytest.fixture
def rows(generator):
    return Rows.generate_rows(range(4000), DIMENSION, generator)


@pytest.fixture
def table(database, unique_name, rows):
    return database.create_table(unique_name, rows.convert_to_arrow(), primary_key="id")


def build_index(table, index_type, **options):
    with table.pause_compaction():
        dataset = table.snapshot().to_lance()
        dataset.create_index(
            "vector", index_type, num_partitions=PARTITION_COUNT, replace=True, **options
        )


def wait_for_index_scans(cluster, table, query):
    """Until a node has loaded a small index, it compares all rows."""

    def scan_index():
        entry_count = cluster.sum_metric(SCANNED_ENTRIES)
        table.search(query)
        return cluster.sum_metric(SCANNED_ENTRIES) > entry_count

    wait_until(lambda: all(scan_index() for _ in range(20)), "every replica scans the index")


@pytest.mark.parametrize("metric", METRICS)
def test_search_returns_the_rows_and_distances_of_lance(table, rows, metric):
    snapshot, query = table.snapshot(), rows.vectors[5] + 0.1
    for where in FILTERS:
        hits = snapshot.search(query, 7, where=where, metric=metric)
        rows.check_hits(hits, query, 7, metric, where)
        nearest = {"column": "vector", "q": query, "k": 7, "metric": metric}
        expected = snapshot.to_lance().to_table(
            nearest=nearest, filter=where, prefilter=True, with_row_id=True
        )
        assert hits.column_names == ["id", "metadata", "vector", "score", "_rowid", "_distance"]
        assert hits.drop("_distance").to_pylist() == expected.drop("_distance").to_pylist()
        np.testing.assert_allclose(hits["_distance"], expected["_distance"], atol=1e-5)


def test_snapshot_keeps_its_rows_and_table_sees_each_commit(cluster, table, rows):
    query, snapshot = rows.vectors[5], table.snapshot()
    table.delete(keys=[5])
    assert table.search(query, 1, where="id < 10")["id"].to_pylist() != [5]
    # The cached values of the filter's column lack the deleted row.
    assert snapshot.search(query, 1, where="id < 10")["id"].to_pylist() == [5]
    table.upsert([{"id": 9, "vector": query}])
    assert table.search(query, 1, columns=["id"]).to_pylist() == [
        {"id": 9, "_rowid": 9, "_distance": 0}
    ]
    assert table.search(query, 2, columns=[]).column_names == ["_rowid", "_distance"]

    async def search_with_asyncio():
        database = await pennon.connect_async(cluster.url, api_key=cluster.api_key)
        async_table = await database.open_table(table.name)
        pinned = await async_table.snapshot(snapshot.version)
        return [(await it.search(query, 1))["id"][0].as_py() for it in (pinned, async_table)]

    assert asyncio.run(search_with_asyncio()) == [5, 9]


def test_query_may_be_any_sequence_of_numbers(table, rows):
    vector = rows.vectors[3]
    arrow_scalar = table.get([3])["vector"][0]
    strided = np.repeat(vector, 2)[::2]
    for query in [
        vector.tolist(),
        tuple(vector),
        vector.astype(">f8"),
        strided,
        pa.array(vector),
        arrow_scalar,
    ]:
        assert table.search(query, 1)["_distance"].to_pylist() == [0]


def test_rows_with_no_distance_are_left_out(database, unique_name):
    vectors = [[1, 0], None, [0, 0], [float("nan"), 1], [float("inf"), 1], [1, 0]]
    data = pa.table({"id": range(6), "vector": pa.array(vectors, pa.list_(pa.float32(), 2))})
    table = database.create_table(unique_name, data.schema)
    assert table.search([1, 0]).num_rows == 0
    table.append(data)
    assert table.search([1, 0])["id"].to_pylist() == [0, 5, 2]
    assert table.search([1, 0], metric="cosine")["id"].to_pylist() == [0, 5]


INVALID_ARGUMENTS = [
    ({"vector": [1.0]}, "dimension 1"),
    ({"vector": [float("nan")] * DIMENSION}, "norm"),
    ({"vector": [0] * DIMENSION, "metric": "cosine"}, "norm 0"),
    ({"vector": np.zeros((2, DIMENSION), np.float32)}, "one dimension"),
    ({"vector": "text"}, "list of numbers"),
    ({"vector": [None] * DIMENSION}, "list of numbers"),
    ({"k": 0}, "k must"),
    ({"k": 10_001}, "to_lance"),
    ({"nprobes": -1}, "nprobes must"),
    ({"metric": "manhattan"}, "manhattan"),
    ({"metric": "hamming"}, "to_lance"),
    ({"column": "score"}, "to_lance"),
    ({"column": "absent"}, "absent"),
    ({"columns": ["absent"]}, "absent"),
    ({"columns": "id"}, "list of names"),
    ({"where": "absent = 1"}, "absent"),
    ({"where": "metadata.user LIKE 'u%'"}, "to_lance"),
    ({"where": "id = 'x'"}, "to_lance"),
    ({"where": 1}, "where must"),
]


def test_invalid_search_gets_a_clear_error(table, rows):
    for arguments, text in INVALID_ARGUMENTS:
        with pytest.raises(pennon.PennonError, match=text) as caught:
            table.search(**{"vector": rows.vectors[0], **arguments})
        assert not caught.value.retryable


@pytest.mark.parametrize(
    ("index_type", "metric", "element_type", "row_ids"),
    [
        ("IVF_SQ", "cosine", np.float32, "stable"),
        ("IVF_SQ", "dot", np.float64, "stable"),
        ("IVF_SQ", "l2", np.float32, "addresses"),
        ("IVF_FLAT", "cosine", np.float64, "addresses"),
        ("IVF_FLAT", "l2", np.float16, "stable"),
        ("IVF_SQ", "l2", np.float32, "converted"),
    ],
)
def test_index_is_scanned_with_its_metric(
    cluster, database, unique_name, rows, index_type, metric, element_type, row_ids
):
    rows.vectors[:] = rows.vectors.astype(element_type)
    data = rows.convert_to_arrow(element_type)
    data = keep_row_addresses(data) if row_ids == "addresses" else data
    options = {"enable_stable_row_ids": row_ids == "stable", "max_rows_per_file": 1500}
    RemoteTable(cluster.api, unique_name).write_lance(data, "create", **options)
    table = database.open_table(unique_name)
    build_index(table, index_type, metric=metric)
    table.snapshot().to_lance().delete("id % 3 = 0")
    rows, query = rows.select_rows(rows.keys % 3 != 0), rows.vectors[3]
    wait_for_index_scans(cluster, table, query)
    for where in FILTERS:
        rows.check_hits(
            table.search(query, where=where, nprobes=PARTITION_COUNT), query, 10, metric, where
        )
    # One partition has too few rows, so more are scanned.
    assert table.search(query, 1000, nprobes=1).num_rows == 1000
    other_metric = "l2" if metric != "l2" else "dot"
    rows.check_hits(
        table.search(query, metric=other_metric, nprobes=1), query, 10, other_metric, None
    )
    rows.check_hits(table.search(query, nprobes=1, exact=True), query, 10, metric, None)


@pytest.mark.parametrize("metric", METRICS)
@pytest.mark.parametrize("dimension", [DIMENSION, 128])
def test_rows_outside_the_trained_range_are_found(
    cluster, database, unique_name, generator, metric, dimension
):
    rows = Rows.generate_rows(range(6000), dimension, generator)
    table = database.create_table(unique_name, rows.convert_to_arrow(), primary_key="id")
    build_index(table, "IVF_SQ", metric=metric)
    written = Rows.generate_rows(range(6000, 7000), dimension, generator)
    # The first 800 have nearly equal codes, and each of the others has one clamped value.
    written.vectors[:800] += 6 * np.sign(rows.vectors[0])
    written.vectors[800:, 3] = generator.uniform(-50, 50, 200)
    table.append(written.convert_to_arrow())
    with table.pause_compaction():
        table.snapshot().to_lance().optimize.optimize_indices(num_indices_to_merge=1)
    rows = rows.upsert_rows(written)
    wait_for_index_scans(cluster, table, rows.vectors[0])
    for query in rows.vectors[5900::25]:
        rows.check_hits(table.search(query, 3, nprobes=PARTITION_COUNT), query, 3, metric, None)


@pytest.mark.parametrize("index_type", ["IVF_SQ", "IVF_FLAT"])
@pytest.mark.parametrize("metric", METRICS)
def test_sign_codes_spare_most_vectors_and_keep_the_recall(
    cluster, database, unique_name, generator, metric, index_type
):
    rows = Rows.generate_rows(range(8000), 200, generator)
    rows.vectors[:] = 0.3 * rows.vectors + rows.vectors[:, :12] @ generator.normal(size=(12, 200))
    table = database.create_table(unique_name, rows.convert_to_arrow())
    build_index(table, index_type, metric=metric)
    wait_for_index_scans(cluster, table, rows.vectors[0])
    entry_count, vector_count = map(cluster.sum_metric, [SCANNED_ENTRIES, SCANNED_VECTORS])
    found_count = 0
    for query in rows.vectors[:100] + rows.vectors[100:200]:
        expected = np.argsort(rows.compute_distances(query, metric))[:10]
        hits = table.search(query, nprobes=PARTITION_COUNT - 1)
        found_count += np.isin(expected, hits["id"]).sum()
    assert found_count >= 995
    assert 4 * (cluster.sum_metric(SCANNED_VECTORS) - vector_count) < (
        cluster.sum_metric(SCANNED_ENTRIES) - entry_count
    )


def write_outlier(vectors, generator):
    vectors[11] = -1e15 if vectors.dtype != np.float16 else -60_000


def write_wide_dimension(vectors, generator):
    vectors[:, 0] += 3000 * generator.integers(2, size=len(vectors))


def write_near_duplicates(vectors, generator):
    vectors[:3000] = vectors[0] + 0.003 * generator.normal(size=vectors[:3000].shape)


@pytest.mark.parametrize("change", [write_outlier, write_wide_dimension, write_near_duplicates])
@pytest.mark.parametrize(
    ("metric", "element_type"), [("l2", np.float32), ("dot", np.float64), ("l2", np.float16)]
)
def test_coarse_codes_hide_no_near_row(
    cluster, database, unique_name, generator, change, metric, element_type
):
    vectors = generator.normal(size=(4000, DIMENSION)).astype(element_type)
    change(vectors, generator)
    column = pa.FixedSizeListArray.from_arrays(pa.array(vectors.ravel()), DIMENSION)
    table = database.create_table(unique_name, pa.table({"id": range(4000), "vector": column}))
    build_index(table, "IVF_SQ", metric=metric)
    wait_for_index_scans(cluster, table, vectors[0])
    for query in vectors[:10]:
        hits, expected = table.search(query, nprobes=10_000), table.search(query, exact=True)
        assert hits["_distance"] == expected["_distance"]


def test_default_metric_is_that_of_a_requested_index_and_must_be_unique(table, rows):
    query = rows.vectors[0]
    with table.pause_compaction():
        table.create_index("vector", "IVF_FLAT", metric="dot")
        rows.check_hits(table.search(query), query, 10, "dot", None)
        table.create_index("vector", "IVF_FLAT", name="other", metric="cosine")
        with pytest.raises(pennon.InvalidInputError, match="set metric"):
            table.search(query)
        rows.check_hits(table.search(query, metric="l2"), query, 10, "l2", None)


@pytest.mark.parametrize("options", [{}, {"nprobes": 1}, {"filter": "id < 600"}])
def test_pages_have_each_row_once(cluster, table, rows, options):
    build_index(table, "IVF_FLAT")
    wait_for_index_scans(cluster, table, rows.vectors[0])
    body, ids = {"k": 150, "vector": rows.vectors[0].tolist(), "columns": ["id"], **options}, []
    for offset in range(0, 4150, 150):
        request = json.dumps(body | {"offset": offset}).encode()
        file, _ = cluster.api.send("POST", f"/v1/table/{table.name}/query", request)
        page = pa.ipc.open_file(file).read_all()
        assert page == page.sort_by("_distance")
        ids += page["id"].to_pylist()
    assert sorted(ids) == list(range(600 if "filter" in options else 4000))
    request = json.dumps(body | {"k": 0, "offset": 5}).encode()
    file, _ = cluster.api.send("POST", f"/v1/table/{table.name}/query", request)
    assert pa.ipc.open_file(file).read_all().num_rows == 0


def test_distance_replaces_a_stored_column_of_its_name(cluster, database, unique_name, table, rows):
    hits = table.search(rows.vectors[0], 5).drop("_rowid")
    hit_table, query = database.create_table(f"{unique_name}_hits", hits), hits["vector"][4]
    body = json.dumps({"k": 1, "vector": query.as_py()}).encode()
    file, _ = cluster.api.send("POST", f"/v1/table/{hit_table.name}/query", body)
    for found in [
        hit_table.search(query, 1),
        hit_table.search(query, 1, columns=["_distance", "id"]),
        pa.ipc.open_file(file).read_all(),
    ]:
        assert found.column_names.count("_distance") == 1
        assert (found["id"][0], found["_distance"][0].as_py()) == (hits["id"][4], 0)


def test_index_of_another_type_only_sets_the_metric(table, rows):
    build_index(table, "IVF_PQ", metric="dot", num_sub_vectors=2)
    rows.check_hits(table.search(rows.vectors[0], nprobes=1), rows.vectors[0], 10, "dot", None)


def test_unindexed_rows_are_found_and_then_read_by_partition(cluster, table, rows, generator):
    build_index(table, "IVF_SQ")
    wait_for_index_scans(cluster, table, rows.vectors[0])
    written = Rows.generate_rows(range(2000, 6000), DIMENSION, generator)
    table.upsert(written.convert_to_arrow())

    def count_compared_rows(index):
        row_count = cluster.sum_metric(COMPARED_ROWS)
        assert (
            table.search(written.vectors[index], 1, nprobes=1)["id"][0].as_py()
            == written.keys[index]
        )
        return cluster.sum_metric(COMPARED_ROWS) - row_count

    wait_until(
        lambda: all(count_compared_rows(it) < 1000 for it in range(20)), "the rows are assigned"
    )
    rows, query = rows.upsert_rows(written), rows.vectors[3000]
    rows.check_hits(table.search(query, nprobes=PARTITION_COUNT), query, 10, "l2", None)


def test_search_needs_the_read_permission(cluster, database, unique_name, rows):
    for namespace in (unique_name, f"{unique_name}_other"):
        database.create_namespace(namespace)
    name = f"{unique_name}$t"
    database.create_table(name, rows.convert_to_arrow())
    other_api = cluster.api.create_key(f"{unique_name}_other", [f"{unique_name}_other"], "admin")
    with pytest.raises(ApiError, match="PermissionDenied"):
        RemoteTable(other_api, name).post("query", {"k": 1, "vector": rows.vectors[0].tolist()})
    api = cluster.api.create_key(unique_name, [unique_name], "read")
    table = pennon.connect(cluster.url, api_key=api.api_key).open_table(name)
    assert table.search(rows.vectors[0], 1)["id"].to_pylist() == [0]
    RemoteTable(cluster.api, name).post(
        "rename", {"new_table_name": "t", "new_namespace_id": [f"{unique_name}_other"]}
    )
    with pytest.raises(pennon.PennonError, match=r"permission|does not exist"):
        table.search(rows.vectors[0], 1)


def test_namespace_client_runs_query_table(cluster, table, rows):
    query, version = rows.vectors[5], table.snapshot().version
    table.delete(keys=[5])
    request = QueryTableRequest(
        id=[table.name],
        k=2000,
        vector={"single_vector": query.tolist()},
        filter="score >= 0.5 AND id > 100",
        distance_type="cosine",
    )
    hits = pa.ipc.open_file(cluster.api.connect_namespace().query_table(request).data).read_all()
    rows.check_hits(hits, query, 2000, "cosine", request.filter)
    body = {"k": 1, "vector": query.tolist(), "version": version, "columns": ["id", "_rowid"]}
    file, headers = cluster.api.send(
        "POST", f"/v1/table/{table.name}/query", json.dumps(body).encode()
    )
    assert pa.ipc.open_file(file).read_all().to_pylist() == [{"id": 5, "_rowid": 5, "_distance": 0}]
    assert headers["x-pennon-version"] == str(version)
    for change in [
        {"vector": []},
        {"vector": {"multi_vector": [query.tolist()]}},
        {"full_text_query": {"string_query": {"query": "text"}}},
        {"upper_bound": 1},
        {"filter": "id > 1", "prefilter": False},
        {"columns": {"column_aliases": {"key": "id"}}},
    ]:
        with pytest.raises(ApiError, match=r"Unsupported.*to_lance"):
            RemoteTable(cluster.api, table.name).post("query", body | change)


def test_remote_lancedb_client_searches_and_counts(cluster, table, rows):
    options = {"api_key": cluster.api_key, "region": "us-east-1", "host_override": cluster.url}
    remote_table = lancedb.connect("db://test", **options).open_table(table.name)
    assert remote_table.schema.types == table.snapshot().schema.types
    assert remote_table.count_rows() == len(rows.keys)
    query = rows.vectors[5]
    for where, is_match in FILTERS.items():
        assert remote_table.count_rows(where) == is_match(rows).sum()
        search = remote_table.search(query).distance_type("dot")
        rows.check_hits(
            (search.where(where) if where else search).to_arrow(), query, 10, "dot", where
        )
    hits = remote_table.search(query).select(["id"]).with_row_id(True).offset(2).limit(3).to_arrow()
    assert hits.to_pylist() == table.search(query, 5, columns=["id"]).to_pylist()[2:]


@pytest.mark.heavy
def test_sharded_table_gives_the_right_answer_within_the_memory_budget(tmp_path, generator):
    dimension, row_count = 1024, 28_000
    sizes = ["--cache-nodes", "4", "--memory-bytes", "192MiB", "--disk-bytes", "112MiB"]
    with start_cluster(tmp_path, *sizes, "--store-set", "behavior.latency_ms=[2,5]") as cluster:
        rows = Rows.generate_rows(range(row_count), dimension, generator)
        data = rows.convert_to_arrow()
        database = pennon.connect(cluster.url, api_key=cluster.api_key, read_timeout_s=120)
        table = database.create_table("t", data.schema, primary_key="id")
        for start in range(0, row_count, 1000):
            table.append(data.slice(start, 1000))

        def check_searches():
            fetch_count = cluster.sum_metric("pennon_forwarded_fetches_total")
            for where in FILTERS:
                query = rows.vectors[generator.integers(len(rows.keys))]
                rows.check_hits(
                    table.search(query, where=where, nprobes=PARTITION_COUNT),
                    query,
                    10,
                    "l2",
                    where,
                )
            return cluster.sum_metric("pennon_forwarded_fetches_total") > fetch_count

        wait_until(check_searches, "a search reads the rows of other shards")
        # The index is larger than the search memory of a node.
        build_index(table, "IVF_SQ", sample_rate=16, max_iters=2)
        written = Rows.generate_rows(range(0, row_count, 100), dimension, generator)
        table.upsert(written.convert_to_arrow())
        rows = rows.upsert_rows(written)
        assert check_searches()
        assert cluster.sum_metric(SCANNED_ENTRIES) > row_count

        def search_row(index):
            where = "score >= 0" if index % 3 else None
            hits = table.search(rows.vectors[index], 100, where=where, exact=index % 8 == 0)
            return hits["id"][0].as_py()

        with ThreadPoolExecutor(32) as executor:
            assert list(executor.map(search_row, range(64))) == rows.keys[:64].tolist()
        assert max(map(read_peak_resident_bytes, cluster.get_nodes("cache"))) <= 192 << 20


def test_only_replicas_search_and_default_probes_follow_the_data(
    cluster, database, unique_name, generator
):
    rows = Rows.generate_rows(range(8000), DIMENSION, generator)
    # Half of the rows are in tight clusters far from the others.
    rows.vectors[:4000] = 0.01 * rows.vectors[:4000] + np.repeat(3 * rows.vectors[-40:], 100, 0)
    table = database.create_table(unique_name, rows.convert_to_arrow())
    table.snapshot().to_lance().create_index("vector", "IVF_FLAT", num_partitions=100)
    wait_for_index_scans(cluster, table, rows.vectors[0])

    def count_scanned_entries(queries):
        entry_count = cluster.sum_metric(SCANNED_ENTRIES)
        for api, query in zip(itertools.cycle(cluster.get_node_apis()), queries):
            body = json.dumps({"k": 1, "vector": query.tolist()}).encode()
            file, _ = api.send("POST", f"/v1/table/{unique_name}/query", body)
            rows.check_hits(pa.ipc.open_file(file).read_all(), query, 1, "l2", None)
        return cluster.sum_metric(SCANNED_ENTRIES) - entry_count

    def count_searches():
        return np.array(
            [read_metric(it, "pennon_searches_total") for it in cluster.get_nodes("cache")]
        )

    search_counts = count_searches()
    assert count_scanned_entries(rows.vectors[4000:4030]) > 2 * count_scanned_entries(
        rows.vectors[:3000:100]
    )
    assert np.count_nonzero(count_searches() - search_counts) == 2


def test_search_follows_column_changes_and_expired_versions(tmp_path, rows):
    arguments = ["--cache-set", "history_s=1", "--catalog-set", "default_retention_s=2"]
    with start_cluster(tmp_path, *arguments) as cluster:
        database = pennon.connect(cluster.url, api_key=cluster.api_key)
        table = database.create_table("t", rows.convert_to_arrow(), primary_key="id")
        build_index(table, "IVF_SQ", metric="dot")
        query, where, old_snapshot = rows.vectors[0], "score < 0.5", table.snapshot()
        expected = old_snapshot.search(query, where=where, exact=True).select(["id", "_distance"])

        def search_snapshot(snapshot, where):
            return snapshot.search(query, columns=["id"], where=where, nprobes=100).drop("_rowid")

        with old_snapshot.retain_version():
            table.snapshot().to_lance().alter_columns(
                {"path": "score", "name": "former"}, {"path": "vector", "name": "embedding"}
            )
            table.snapshot().to_lance().add_columns({"score": "1 - former"})
            assert search_snapshot(table.snapshot(), "former < 0.5") == expected
            assert search_snapshot(table.snapshot(), "score > 0.5") == expected
            table.delete(keys=expected["id"])
            assert search_snapshot(old_snapshot, where) == expected

        def is_expired():
            # A node keeps the row index of a version while it is read within `history_s`.
            time.sleep(3)
            try:
                assert search_snapshot(old_snapshot, where) == expected
            except pennon.PennonError as error:
                return error.kind == "VersionNotFound"

        wait_until(is_expired, "the old version has expired")


def test_saturated_node_refuses_searches_and_no_fetch(tmp_path, generator):
    with start_cluster(
        tmp_path, "--cache-nodes", "1", "--cache-set", "search_threads=1"
    ) as cluster:
        rows = Rows.generate_rows(range(20_000), 256, generator)
        pennon.connect(cluster.url, api_key=cluster.api_key).create_table(
            "t", rows.convert_to_arrow()
        )

        async def search_beside_fetches():
            database = await pennon.connect_async(
                cluster.url, api_key=cluster.api_key, read_timeout_s=300
            )
            table = await database.open_table("t")
            searches = asyncio.gather(*(table.search(vector, 1) for vector in rows.vectors[:1000]))
            while not searches.done():
                assert (await table.take([7]))["id"].to_pylist() == [7]
                await asyncio.sleep(0.01)
            return [hits["id"][0].as_py() for hits in await searches]

        assert asyncio.run(search_beside_fetches()) == list(range(1000))
        assert cluster.sum_metric("pennon_refused_searches_total") > 0
        assert cluster.sum_metric("pennon_refused_fetches_total") == 0
