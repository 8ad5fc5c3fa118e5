# expected-failure: race
# load: heavy
"""Six clients get single rows of 15 MiB from a table that a node of 256 MiB cannot cache. The loads
run one at a time, so the node refuses some misses although the store is almost idle.

With --control there is one client.
"""

import os
import random
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from support.harness import IS_CONTROL, MIB, Cluster, empty_caches, finish

import pennon

ROW_COUNT, GET_COUNT = 13, 80
VALUE = os.urandom(15 * MIB)


def is_get_refused(key):
    try:
        assert table.get([key])["value"][0].as_py() == VALUE
    except pennon.UnavailableError:
        return True
    return False


with Cluster("--catalog-nodes", 1, "--cache-nodes", 1, "--memory-bytes", "256MiB") as cluster:
    table = cluster.connect().create_table("t", [{"id": 0, "value": b""}], "id")
    for key in range(ROW_COUNT):
        table.upsert(pa.table({"id": [key], "value": [VALUE]}))
    empty_caches(cluster)
    with ThreadPoolExecutor(1 if IS_CONTROL else 6) as pool:
        refusal_count = sum(pool.map(is_get_refused, random.choices(range(ROW_COUNT), k=GET_COUNT)))
finish(refusal_count == 0, "no refusal", f"{refusal_count} of {GET_COUNT} gets were refused")
