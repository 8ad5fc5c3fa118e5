"""The hits of a QueryTable search take several record batches, and the table has a categorical column.
Each batch has its own dictionary, which an IPC file forbids, so the answer is status 500. The control
has plain strings.
"""

import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish
from support.searches import build_rows

K, QUERY = 300, [0.5] * 768
users = pa.array(f"user {key % 200}" for key in range(1000))
users = users if IS_CONTROL else users.dictionary_encode()
rows = build_rows(np.random.default_rng(0).random((1000, 768))).append_column("user", users)
rows = rows.append_column("metadata", pa.StructArray.from_arrays([users], ["owner"]))

with Cluster(*SMALL_CLUSTER) as cluster:
    table, failures = cluster.connect().create_table("t", rows, primary_key="id"), []
    for columns in [["vector", "user"], ["vector", "metadata"]]:
        expected = table.search(QUERY, K, columns=columns).drop_columns("_rowid").to_pylist()
        response = cluster.post("/v1/table/t/query", {"vector": QUERY, "k": K, "columns": columns})
        if not response.ok or pa.ipc.open_file(response.content).read_all().to_pylist() != expected:
            failures.append(f"{columns}: {response.status_code} {response.content[:150]}")
finish(not failures, "the rows of the native search", failures)
