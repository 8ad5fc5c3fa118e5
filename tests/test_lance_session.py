"""The Lance session that the `to_lance()` datasets of one connection share."""

import pickle

import numpy as np
import pyarrow as pa
from cluster import RemoteTable

import pennon


def get_user_agent(dataset):
    return dataset._storage_options["user_agent"]


def test_new_version_reloads_no_index(cluster, unique_name):
    vectors = np.random.default_rng(0).random((4000, 32), dtype=np.float32)
    column = pa.FixedSizeListArray.from_arrays(pa.array(vectors.ravel()), 32)
    database = pennon.connect(cluster.url, cluster.api_key)
    table = database.create_table(unique_name, pa.table({"id": range(4000), "vector": column}))
    table.snapshot().to_lance().create_index("vector", "IVF_FLAT", num_partitions=1)

    def measure_search_bytes():
        dataset = table.snapshot().to_lance()
        dataset.io_stats_incremental()
        nearest = {"column": "vector", "q": vectors[0], "k": 1}
        dataset.to_table(columns=["_distance"], nearest=nearest, fast_search=True)
        return dataset.io_stats_incremental().read_bytes

    assert measure_search_bytes() > vectors.nbytes
    table.append([{"id": -1, "vector": [0.0] * 32}])
    assert measure_search_bytes() < vectors.nbytes / 10
    RemoteTable(cluster.api, unique_name).post("rename", {"new_table_name": f"{unique_name}_2"})
    assert measure_search_bytes() < vectors.nbytes / 10


def test_live_writers_share_no_handle_and_idle_handles_are_reused(cluster, unique_name):
    database = pennon.connect(cluster.url, cluster.api_key)
    snapshot = database.create_table(unique_name, [{"id": 1}]).snapshot()
    first_dataset = snapshot.to_lance()
    first_user_agent = get_user_agent(first_dataset)
    builder = first_dataset.merge_insert("id").when_not_matched_insert_all()
    del first_dataset

    second_dataset = snapshot.to_lance()
    second_dataset.io_stats_incremental()
    builder.execute(pa.table({"id": [2]}))
    assert second_dataset.io_stats_incremental().write_iops == 0
    del builder
    third_dataset = snapshot.to_lance()
    assert get_user_agent(third_dataset) == first_user_agent != get_user_agent(second_dataset)
    assert pickle.loads(pickle.dumps(third_dataset)).to_table().to_pylist() == [{"id": 1}]


def test_reused_name_and_location_show_only_the_new_table(cluster, table):
    database = pennon.connect(cluster.url, cluster.api_key)

    def open_dataset():
        return database.open_table(table.name).snapshot().to_lance()

    database.create_table(table.name, [{"id": 1}])
    dropped_dataset = open_dataset()
    database.drop_table(table.name)
    database.create_table(table.name, [{"id": 2}, {"id": 3}])
    dataset = open_dataset()
    dataset.delete("id = 2")
    assert open_dataset().to_table()["id"].to_pylist() == [3]
    assert dataset.session().is_same_as(dropped_dataset.session())

    location = cluster.get_store_uri(database.open_table(table.name).describe().location)
    table.post("deregister")
    table.post("register", {"location": location})
    registered_dataset = open_dataset()
    assert not registered_dataset.session().is_same_as(dataset.session())
    registered_dataset.insert(pa.table({"id": [4]}))
    assert open_dataset().to_table()["id"].to_pylist() == [3, 4]
