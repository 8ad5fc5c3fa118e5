"""Each index type answers as a scan does, after random edits, merges, rebuilds and a conversion.

`PENNON_INDEX_SEEDS=first-last` runs other seeds.
"""

import itertools
import json
import os
import re

import numpy as np
import pyarrow as pa
import pytest
from cluster import RemoteTable, run_indexer, start_cluster, wait_until
from lance.indices import IndexConfig
from lance.query import MatchQuery

import pennon

FIRST_SEED, LAST_SEED = map(int, os.environ.get("PENNON_INDEX_SEEDS", "0-0").split("-"))
# The indexer starts at once after this many written rows.
BATCH_ROW_COUNT = 512
DIMENSION, VALUE_COUNT = 8, 6
# "will" is a default stop word, and the last word exceeds the default `max_token_length`.
WORDS = ["apple", "grape", "lemon", "melon", "will", "x" * 50]
# A build after a compaction may still run when the next edit starts, and is then repeated.
OVERTAKEN_BUILD = re.compile("a lease suspends|has changed since|were not tracked|has ended")
KEY_FIELD = pa.field("id", pa.int64(), False, {"lance-schema:unenforced-primary-key": "true"})
FILTERS = {
    "btree": ["btree = {n}", "btree IS NULL", "btree > {n}"],
    "bitmap": ["bitmap = {n}", "bitmap IS NULL", "NOT bitmap = {n}"],
    "zonemap": ["zonemap = {n}", "zonemap IS NULL", "zonemap IS NOT NULL"],
    "bloom": ["bloom = {n}", "bloom IS NULL"],
    "labels": ["array_has_any(labels, ['{word}'])", "NOT array_has_all(labels, ['{word}'])"],
    "ngram": ["contains(ngram, '{word}')"],
    "fm": ["contains(fm, '{word}')"],
    "document": ["json_get_int(document, 'n') = {n}"],
}
CLIENT_INDEXES = {
    "btree": IndexConfig("btree", {"zone_size": 100}),
    "zonemap": IndexConfig("zonemap", {"rows_per_zone": 64}),
    "bloom": IndexConfig("bloomfilter", {"number_of_items": 100, "probability": 0.01}),
    "fm": "FM",
    "document": IndexConfig("json", {"target_index_type": "btree", "path": "n"}),
}
REQUESTED_INDEXES = {"id": "BTREE", "bitmap": "BITMAP", "labels": "LABEL_LIST", "ngram": "NGRAM"}
VALUE_COLUMNS = [*FILTERS, "text", "vector", "graph"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    arguments = ["--cache-nodes", "1", "--catalog-nodes", "1"]
    arguments += ["--store-set", "behavior.latency_ms=[0,0]"]
    directory = tmp_path_factory.mktemp("index_model")
    with start_cluster(directory, *arguments) as running_cluster, run_indexer(running_cluster):
        yield running_cluster


def build_rows(keys, generator):
    def draw_values(convert, data_type):
        numbers = generator.integers(-1, VALUE_COUNT, len(keys)).tolist()
        return pa.array([None if n < 0 else convert(n) for n in numbers], data_type)

    def draw_vectors():
        values = generator.random(len(keys) * DIMENSION, dtype=np.float32)
        return pa.FixedSizeListArray.from_arrays(values, DIMENSION)

    columns = {"id": pa.array(keys, pa.int64()), "unindexed": pa.array(keys, pa.int64())}
    for name in ["btree", "bitmap", "zonemap", "bloom"]:
        columns[name] = draw_values(int, pa.int64())
    for name in ["ngram", "fm", "text"]:
        columns[name] = draw_values(lambda n: WORDS[n], pa.string())
    columns["labels"] = draw_values(lambda n: [WORDS[n]], pa.list_(pa.string()))
    columns["document"] = draw_values(lambda n: json.dumps({"n": n}), pa.string()).cast(pa.json_())
    rows = pa.table(columns | {"vector": draw_vectors(), "graph": draw_vectors()})
    return rows.cast(rows.schema.set(0, KEY_FIELD))


def list_options(dataset):
    """The options of each index, as far as Lance shows them."""
    names = {"params", "rows_per_zone", "number_of_items", "probability", "metric_type"}
    options = {}
    for index in dataset.describe_indices():
        # The mean size of the partitions follows the rows.
        details = index.details | {"target_partition_size": None}
        # A segment that covers no row has no statistics.
        statistics = next(filter(None, dataset.stats.index_stats(index.name)["indices"]))
        options[index.name] = details, {key: statistics[key] for key in names & set(statistics)}
    return options


class IndexModel:
    def __init__(self, cluster, name, seed, has_stable_row_ids):
        self.generator, self.next_key = np.random.default_rng(seed), 0
        self.remote_table, self.history = RemoteTable(cluster.api, name), []
        rows = self.build_new_rows(3 * BATCH_ROW_COUNT)
        if not has_stable_row_ids:
            rows = rows.replace_schema_metadata({"pennon:stable-row-ids": "false"})
        self.remote_table.write_lance(rows, "create", max_rows_per_file=BATCH_ROW_COUNT)
        self.table = pennon.connect(cluster.url, cluster.api_key).open_table(name)
        assert self.open_dataset().has_stable_row_ids == has_stable_row_ids
        with self.table.pause_compaction():
            dataset = self.open_dataset()
            for column, index_type in CLIENT_INDEXES.items():
                dataset.create_scalar_index(column, index_type)
            options = {"max_token_length": None, "custom_stop_words": ["um"]}
            dataset.create_scalar_index("text", "INVERTED", **options)
            options = {"metric": "dot", "m": 9, "max_level": 4, "sample_rate": 30}
            dataset.create_index("graph", "IVF_HNSW_SQ", num_partitions=2, **options)
        for column, index_type in REQUESTED_INDEXES.items():
            self.table.create_index(column, index_type)
        self.table.create_index("vector", "IVF_FLAT", num_partitions=3)
        self.options = list_options(self.wait_until_indexed())

    def open_dataset(self):
        return self.table.snapshot().to_lance()

    def build_new_rows(self, row_count):
        self.next_key += row_count
        return build_rows(range(self.next_key - row_count, self.next_key), self.generator)

    def draw_keys(self):
        """Some live keys of one or two fragments."""
        keys = self.open_dataset().to_table(columns=["id"])["id"].to_pylist()
        start = self.generator.integers(len(keys))
        return keys[start : start + self.generator.integers(1, 200)]

    def wait_until_indexed(self):
        """Returns a version whose indexes cover every row."""

        def find_indexed_version():
            indexes = self.table.list_indexes()
            errors = [
                it.error for it in indexes if it.error and not OVERTAKEN_BUILD.search(it.error)
            ]
            assert errors == [], self.history
            dataset = self.open_dataset()
            row_counts = {index.num_rows_indexed for index in dataset.describe_indices()}
            is_indexed = row_counts == {dataset.count_rows()}
            return is_indexed and not any(index.is_pending for index in indexes) and dataset

        return wait_until(find_indexed_version, f"every row is indexed after {self.history}")

    def append_rows(self):
        self.table.append(self.build_new_rows(BATCH_ROW_COUNT))

    def delete_natively(self):
        self.table.delete(keys=self.draw_keys())

    def update_natively(self):
        rows = build_rows(self.draw_keys(), self.generator)
        self.table.update(rows.select(["id", *VALUE_COLUMNS]))

    def delete_with_lance(self):
        self.open_dataset().delete(f"btree = {self.generator.integers(VALUE_COUNT)} AND id % 3 = 0")

    def update_with_lance(self):
        values = {"zonemap": "NULL", "btree": "1", "text": "'apple'", "labels": "['grape']"}
        self.open_dataset().update(values, f"id % 11 = {self.generator.integers(11)}")

    def merge_columns(self, columns):
        rows = build_rows(self.draw_keys(), self.generator).select(["id", *columns])
        self.open_dataset().merge_insert("id").when_matched_update_all().execute(rows)

    def merge_whole_rows(self):
        self.merge_columns(["unindexed", *VALUE_COLUMNS])

    def merge_partial_rows(self):
        self.merge_columns(VALUE_COLUMNS)

    def compact_with_lance(self):
        self.open_dataset().optimize.compact_files(target_rows_per_fragment=2 * BATCH_ROW_COUNT)

    def optimize_with_lance(self):
        self.merge_partial_rows()
        self.open_dataset().optimize.optimize_indices()

    def roll_back(self):
        dataset = self.open_dataset()
        self.merge_partial_rows()
        dataset.restore()

    def run_edit(self, edit):
        self.history.append(edit.__name__)
        # The lease also keeps the indexer from covering the edit before the first comparison.
        with self.table.pause_compaction():
            edit()
            self.append_rows()
            if edit != self.optimize_with_lance:
                self.compare_with_scan()
        # A change of the configuration makes the table due at once.
        self.open_dataset().update_config({"step": str(len(self.history))})
        self.check_indexed_table()

    def purge(self):
        self.history.append("purge")
        self.table.purge()
        self.check_indexed_table()

    def check_indexed_table(self):
        assert list_options(self.wait_until_indexed()) == self.options, self.history
        self.compare_with_scan()

    def compare_with_scan(self):
        dataset = self.open_dataset()
        rows = dataset.to_table(columns=["id", "text", "vector"])
        keys = rows["id"].to_numpy()

        def search_keys(**arguments):
            return sorted(dataset.to_table(columns=["id"], **arguments)["id"].to_pylist())

        for template in itertools.chain(*FILTERS.values()):
            n = self.generator.integers(VALUE_COUNT)
            filter = template.format(n=n, word=WORDS[n])
            expected_keys = search_keys(filter=filter, use_scalar_index=False)
            assert search_keys(filter=filter) == expected_keys, (filter, self.history)
        for word in WORDS:
            expected_keys = sorted(keys[[text == word for text in rows["text"].to_pylist()]])
            actual_keys = search_keys(full_text_query=MatchQuery(word, "text"))
            assert actual_keys == expected_keys, (word, self.history)

        query = self.generator.random(DIMENSION, dtype=np.float32)
        vectors = rows["vector"].combine_chunks().flatten().to_numpy().reshape(-1, DIMENSION)
        distances = ((vectors - query) ** 2).sum(axis=1)
        nearest = {"q": query, "k": 2 * len(keys), "nprobes": 1000}
        hits = dataset.to_table(["id", "_distance"], nearest=nearest | {"column": "vector"})
        hits, order = hits.sort_by("id"), np.argsort(keys)
        assert hits["id"].to_pylist() == keys[order].tolist(), self.history
        assert np.allclose(hits["_distance"].to_numpy(), distances[order], atol=1e-4), self.history
        # A graph may miss rows, but must return none twice, and no deleted one.
        graph_keys = search_keys(nearest=nearest | {"column": "graph"})
        assert graph_keys == sorted(set(graph_keys) & set(keys.tolist())), self.history


@pytest.mark.parametrize("has_stable_row_ids", [True, False])
@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_indexes_answer_as_a_scan(cluster, unique_name, seed, has_stable_row_ids):
    model = IndexModel(cluster, unique_name, seed, has_stable_row_ids)
    edits = [
        model.delete_natively,
        model.update_natively,
        model.delete_with_lance,
        model.update_with_lance,
        model.merge_whole_rows,
        model.merge_partial_rows,
        model.merge_partial_rows,
        model.compact_with_lance,
        model.optimize_with_lance,
        model.roll_back,
    ]
    for index in model.generator.permutation(len(edits)):
        model.run_edit(edits[index])
    if not has_stable_row_ids:
        model.open_dataset().update_schema_metadata({"pennon:stable-row-ids": None})
    model.purge()
    assert model.open_dataset().has_stable_row_ids
    model.run_edit(model.merge_partial_rows)
    statistics = model.wait_until_indexed().stats.index_stats("vector_idx")["indices"]
    assert {segment["num_partitions"] for segment in statistics if segment} == {3}
    assert max(index.segment_count for index in model.table.list_indexes()) <= 6

    model.table.delete(where="id >= 0")
    model.table.purge()
    model.run_edit(model.append_rows)
