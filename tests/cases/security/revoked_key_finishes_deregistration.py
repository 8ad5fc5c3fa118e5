"""An admin key starts a deregistration, and is revoked while the call writes its files to a store
with 300 ms of latency. Seconds after `pennon keys revoke` has returned, the call removes the table
from the catalog, and answers 200. With --control the key is revoked before the call.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support.deployment import Deployment
from support.harness import IS_CONTROL, finish

with Deployment(1, 1, latency_ms=(300, 300)) as cluster, ThreadPoolExecutor() as pool:
    database = cluster.connect()
    database.create_table("t", [{"id": 0}], primary_key="id")
    key = cluster.require_command(
        "keys", "create", "leaked", "--namespace", "", "--permission", "admin"
    )

    def deregister_table():
        time.sleep(2 if IS_CONTROL else 0)
        return cluster.post("table/t/deregister", key=key)

    deregistration = pool.submit(deregister_table)
    time.sleep(0.5)
    cluster.require_command("keys", "revoke", "leaked")
    time.sleep(1)
    assert database.list_tables() == ["t"], "the deregistration finished too early"
    status, names = deregistration.result().status_code, database.list_tables()
    finish(names == ["t"], "the table stays", f"deregister: {status}, tables: {names}")
