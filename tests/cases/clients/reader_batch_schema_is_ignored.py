"""A RecordBatchReader over two Parquet files has the first file's schema. The second has another
column order, or a float column. The values are swapped or reinterpreted, although the reader's own
read_all() refuses them. With --control the files agree.
"""

import pyarrow as pa
import pyarrow.parquet as pq
from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, finish

LATER_ROWS = [{"id": 1, "debit": 7, "credit": 40}, {"id": 2, "credit": 40.0, "debit": 7}]

with Cluster(*FAST_STORE, "--catalog-nodes", 1, "--cache-nodes", 1) as cluster:

    def build_row(key):
        return {"id": key, "credit": 40, "debit": 7}

    table = cluster.connect().create_table("accounts", [build_row(0)], primary_key="id")
    paths, outcomes = [f"{cluster.dir}/first.parquet", f"{cluster.dir}/second.parquet"], []
    for row in LATER_ROWS:
        pq.write_table(pa.Table.from_pylist([build_row(0)]), paths[0])
        pq.write_table(
            pa.Table.from_pylist([build_row(row["id"]) if IS_CONTROL else row]), paths[1]
        )
        batches = (batch for path in paths for batch in pq.ParquetFile(path).iter_batches())
        outcomes.append(
            attempt(
                lambda: table.upsert(
                    pa.RecordBatchReader.from_batches(pq.read_schema(paths[0]), batches)
                )
            )[0]
        )
    rows = table.get(keys=[1, 2]).to_pylist()
    finish(
        all(row == build_row(row["id"]) for row in rows),
        "each stored row has credit 40 and debit 7",
        f"{rows}; the outcomes are {outcomes!r}",
    )
