"""A read key takes a lease under the transaction id of another namespace's write, which then fails.

--control gives the read key another id.
"""

from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, create_key, finish

ROWS = [{"id": 1}]
with Cluster(*SMALL_CLUSTER) as cluster:
    read_key, database = create_key(cluster, "other", "read"), cluster.connect()
    database.create_table("other$t", ROWS)
    table = cluster.connect(create_key(cluster, "tenant", "write")).create_table("tenant$t", ROWS)
    write_id = database.create_transaction_id()
    lease_id = database.create_transaction_id() if IS_CONTROL else write_id
    path, body = (
        "/v1/table/other$t/lease/acquire",
        {"kind": "reader", "version": 1, "duration_s": 60},
    )
    first, repeat = [cluster.post(path, body, read_key, transaction_id=lease_id) for _ in range(2)]
    assert first.ok, first.text
    version, _ = attempt(lambda: table.append(ROWS, transaction_id=write_id).version)
finish(
    version == 2 and repeat.json() == first.json(),
    "version 2, and the same lease twice",
    (version, first.text, repeat.text),
)
