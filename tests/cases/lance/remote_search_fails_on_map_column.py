"""LanceDB's `db://` client cannot parse the schema of a table that has a map column, so it cannot search
it. The control has a list column.
"""

import lancedb
import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish
from support.searches import build_rows, connect_remote_client

with Cluster(*SMALL_CLUSTER) as cluster:
    labels = (
        pa.array([["a"], ["b"]])
        if IS_CONTROL
        else pa.array([[("a", 1)], []], pa.map_(pa.string(), pa.int64()))
    )
    rows = build_rows(np.eye(2)).append_column("labels", labels)

    def search_ids(table):
        return table.search([1.0, 0.0]).select(["id", "_distance"]).to_arrow()["id"].to_pylist()

    expected_ids = search_ids(lancedb.connect(f"{cluster.dir}/plain").create_table("notes", rows))
    cluster.connect().create_table("notes", rows, primary_key="id")
    result, _ = attempt(lambda: search_ids(connect_remote_client(cluster).open_table("notes")))
    finish(result == expected_ids, f"ids {expected_ids}", repr(result)[:120])
