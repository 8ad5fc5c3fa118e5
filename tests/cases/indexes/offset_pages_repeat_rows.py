"""QueryTable reads ten pages of an indexed search at one version. The default probes grow with the
offset, so some rows are on two pages. The control sets `nprobes`.
"""

import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish
from support.searches import build_indexes, build_rows, load_index

with Cluster(*SMALL_CLUSTER) as cluster:
    generator = np.random.default_rng(1)
    table = cluster.connect().create_table(
        "posts", build_rows(generator.normal(size=(20_000, 12))), primary_key="id"
    )
    table.create_index("vector", "IVF_FLAT", num_partitions=141)
    build_indexes(cluster, table)
    load_index(cluster, table, np.ones(12))
    options = {"k": 10, "columns": ["id"], "version": table.snapshot().version} | (
        {"nprobes": 20} if IS_CONTROL else {}
    )
    failed_count, offsets = 0, range(0, 100, 10)
    for query in generator.normal(size=(400, 12)).tolist():
        replies = [
            cluster.post("/v1/table/posts/query", {"vector": query, "offset": it, **options})
            for it in offsets
        ]
        ids = [
            key
            for reply in replies
            for key in pa.ipc.open_file(reply.content).read_all()["id"].to_pylist()
        ]
        failed_count += len(set(ids)) != 100
    finish(failed_count == 0, "no query has a row on two pages", f"{failed_count} of 400 do")
