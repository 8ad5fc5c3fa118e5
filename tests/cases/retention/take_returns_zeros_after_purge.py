# load: heavy
"""A table exceeds a node's cache, and its rows are in shared objects. The node reads single rows, and
caches their files' metadata. It is cut off from the catalog while the table is purged.
A pinned `take` then returns the right keys with vectors of only zeros.

The case also checks that the node serves the table once it is back. With --control there is no purge.
"""

import collections
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
from support.deployment import poll_until
from support.harness import IS_CONTROL, finish
from support.purges import CatalogLink, SearchableDeployment

FILE_COUNT, FILE_ROW_COUNT, DIMENSION = 350, 300, 768
generator = np.random.default_rng(0)


def build_rows(file_index):
    """Each element of a vector is its key plus 1, and a fraction that prevents compression."""
    ids = np.arange(FILE_ROW_COUNT) + file_index * FILE_ROW_COUNT
    fractions = generator.random(len(ids) * DIMENSION, dtype=np.float32) / 4
    values = np.repeat(ids + 1, DIMENSION).astype(np.float32) + fractions
    return pa.table({"id": ids, "vector": pa.FixedSizeListArray.from_arrays(values, DIMENSION)})


def classify_rows(row_ids):
    body = {"row_ids": row_ids, "version": version, "table_id": table_id}
    reply = deployment.post("table/t/take", body, node=node)
    if not reply.ok:
        return [reply.json()["kind"]]
    rows = pa.ipc.open_stream(reply.content).read_all().to_pylist()
    return [
        "right" if it["id"] == it["_rowid"] == int(it["vector"][0]) - 1 else "wrong" for it in rows
    ]


def fetch_random_rows(request_count, row_count):
    row_ids = generator.integers(1, FILE_COUNT * FILE_ROW_COUNT, size=(request_count, row_count))
    with ThreadPoolExecutor(12) as pool:
        results = pool.map(classify_rows, row_ids.tolist())
        return collections.Counter(result for request in results for result in request)


deployment = SearchableDeployment(cache_count=2, cache={"memory_bytes": 256 << 20})
node = deployment.caches[0]
catalog_link = CatalogLink(deployment, node)
with deployment:
    table = deployment.connect().create_table("t", schema=build_rows(0).schema, primary_key="id")
    with table.pause_compaction():
        version = max(table.append(build_rows(index)).version for index in range(FILE_COUNT))
        table_id = deployment.post("table/t/describe").headers["x-pennon-table-id"]
        assert "wrong" not in fetch_random_rows(100, 20)
        catalog_link.cut_link()
    table.delete(keys=[0])
    if not IS_CONTROL:
        assert table.purge().down_node_ids == [node.id]
    counts = fetch_random_rows(500, 1)
    catalog_link.is_open.set()
    version = table.snapshot().version
    assert poll_until(lambda: classify_rows([1]) == ["right"])
    counts += collections.Counter(fetch_random_rows(20, 20).keys() & {"wrong"})
is_right = "wrong" not in counts and (IS_CONTROL or "right" not in counts)
finish(is_right, "no take returns a wrong row, or a row of a purged version", dict(counts))
