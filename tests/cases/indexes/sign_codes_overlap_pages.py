# expected-failure: race
"""Pages of one query at one version overlap with 128 dimensions or more. The sign codes skip an entry
by the distance of the last candidate, which grows with `k + offset`, so a later page finds a row that
an earlier one skipped. The control scans all partitions, which skips no entry.
"""

import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish
from support.searches import build_indexes, build_rows, load_index

QUERY_COUNT, DIMENSION = 300, 128
with Cluster(*SMALL_CLUSTER) as cluster:
    generator = np.random.default_rng(1)
    vectors = generator.normal(size=(20_000, DIMENSION))
    table = cluster.connect().create_table("t", build_rows(vectors), primary_key="id")
    table.create_index("vector", "IVF_SQ", num_partitions=141, metric="dot")
    build_indexes(cluster, table)
    load_index(cluster, table, vectors[0])
    options = {"k": 10, "columns": ["id"], "version": table.snapshot().version}
    options["nprobes"] = 10_000 if IS_CONTROL else 20
    failed_count = 0
    for query in generator.normal(size=(QUERY_COUNT, DIMENSION)).tolist():
        ids = []
        for offset in range(0, 200, 10):
            reply = cluster.post(
                "/v1/table/t/query", {"vector": query, "offset": offset, **options}
            )
            ids += pa.ipc.open_file(reply.content).read_all()["id"].to_pylist()
        failed_count += len(set(ids)) != 200
finish(failed_count == 0, "no query has a row on two pages", f"{failed_count} of {QUERY_COUNT} do")
