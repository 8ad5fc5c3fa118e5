"""A write of an Arrow slice with a non-zero offset panics in the client if a column is a struct
that contains a struct.
"""

import pyarrow as pa
from support.harness import FAST_STORE, Cluster, attempt, exit_case

rows = pa.table({"id": range(6), "metadata": [{"author": {"age": index}} for index in range(6)]})
with Cluster("--cache-nodes", 1, "--catalog-nodes", 1, *FAST_STORE) as cluster:
    table = cluster.connect().create_table("t", rows.schema, primary_key="id")
    results = [
        attempt(lambda: table.append(batch))[0] for batch in rows.to_batches(max_chunksize=2)
    ]
    is_equal = table.get(range(6)).to_pylist() == rows.to_pylist()
print(f"expected 3 commits of 2 rows; got {[type(result).__name__ for result in results]}")
exit_case(has_failed=not (is_equal))
