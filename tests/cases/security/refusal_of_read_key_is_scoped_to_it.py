"""A REST insert is still uploading when a read key sends its transaction id with another row.

The 403 holds for that key alone: its row never lands, and the first attempt lands once. Afterwards another
write key gets the first outcome, and no read key gets a denial or learns of the table.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from support.harness import SMALL_CLUSTER, Cluster, create_key, finish, ipc

BODY, may_finish = ipc(pa.table({"id": [1]})), threading.Event()


def generate_chunks():
    yield BODY[:50]
    may_finish.wait(30)
    yield BODY[50:]


with Cluster(*SMALL_CLUSTER) as cluster, ThreadPoolExecutor(1) as executor:
    database, read_key = cluster.connect(), create_key(cluster, "tenant", "read")
    table = database.create_table("tenant$t", [{"id": 0}], "id")
    path, query = "/v1/table/tenant$t/insert", {"transaction_id": database.create_transaction_id()}
    first_attempt = executor.submit(cluster.post, path, generate_chunks(), **query)
    statuses = [cluster.post(path, pa.table({"id": [2]}), key=read_key, **query).status_code]
    may_finish.set()
    outcome = first_attempt.result().json()
    keys = [create_key(cluster, "tenant", "write"), read_key, create_key(cluster, "other", "read")]
    repeats = [cluster.post(path, BODY, key=key, **query) for key in keys]
    statuses += [response.status_code for response in repeats]
    assert (
        cluster.post("/v1/table/tenant$t/describe", {}).headers["x-pennon-table-id"]
        not in repeats[2].text
    )
    actual = (
        statuses,
        repeats[0].json(),
        table.get([1, 2])["id"].to_pylist(),
        table.describe().row_count,
    )
expected = [403, 200, 504, 504], outcome, [1], 2
finish(actual == expected, expected, actual)
