# expected-failure: strict
"""A native append omits a struct column of a table in file format 2.0. pylance's `compact_files`, and
every `update` that matches that row, then fail. With --control the row has a struct.
"""

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import build_table_options, open_dataset

with Cluster(*SMALL_CLUSTER) as cluster:
    rows = pa.table({"id": [1], "count": [0], "point": [{"x": 1}]})
    lance.write_dataset(rows, data_storage_version="2.0", **build_table_options(cluster))
    row = {"id": 2, "count": 0, **({"point": {"x": 2}} if IS_CONTROL else {})}
    attempt(lambda: cluster.connect().open_table("t").append([row]))
    results = [
        attempt(lambda: open_dataset(cluster).optimize.compact_files())[0],
        attempt(lambda: open_dataset(cluster).update({"count": "1"}))[0],
    ]
finish(
    not any(isinstance(result, Exception) for result in results),
    "compact_files and update succeed",
    [format_result(result)[:160] for result in results],
)
