"""A string column of a legacy-format table becomes nullable, so Lance reads its empty strings as
nulls. `get` returns the values of whichever version filled the cache.

With --control the table has format 2.1.
"""

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import KEY_METADATA, build_table_options, open_dataset

with Cluster(*SMALL_CLUSTER) as cluster:
    schema = pa.schema(
        [pa.field("id", pa.int64(), False, KEY_METADATA), pa.field("s", pa.string(), False)]
    )
    rows = pa.table({"id": [0, 1], "s": ["", "a"]}, schema)
    lance.write_dataset(
        rows, data_storage_version="2.1" if IS_CONTROL else "legacy", **build_table_options(cluster)
    )

    def get_values(version):
        snapshot = cluster.connect().open_table("t").snapshot(version)
        return format_result(attempt(lambda: snapshot.get([0, 1])["s"].to_pylist())[0])

    assert get_values(1) == "['', 'a']"
    open_dataset(cluster).alter_columns({"path": "s", "nullable": True})
    expected = [
        str(open_dataset(cluster, version=version).to_table()["s"].to_pylist())
        for version in (2, 2, 1)
    ]
    actual = [get_values(2)]
    cluster.kill(cluster.caches[0])
    cluster.start(cluster.caches[0])
    actual += [get_values(2), get_values(1)]
finish(actual == expected, f"version 2, version 2 after a restart, version 1: {expected}", actual)
