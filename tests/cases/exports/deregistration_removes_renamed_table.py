"""A deregistration of `a$t` is in progress, with an admin key of namespace `a`. The root key
renames the table to `b$u`, and that is acknowledged. The deregistration then succeeds too, and
removes `b$u` from the catalog, although no request named it and the key has no permission on `b`.
In any order of the two calls, one would have failed with `TableNotFound`. The store has its default
latency, and there is no fault. With --control the rename comes first.

Promise: R5 and docs/http-api.md, a request with `table_id` "fails with `TableNotFound` unless the
name still means that table", and S2.

Cause: the freeze (`check_not_frozen`) does not cover `Command::RenameTable`
(pennon-catalog/src/state/commands.rs), and pennon-server/src/jobs/export/deregistration.rs sends
`AcquireLease` and `DeregisterTable` with no `named_table`. The key is not checked again either.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support.deployment import Deployment
from support.harness import IS_CONTROL, finish

with Deployment(voter_count=1, cache_count=1) as cluster, ThreadPoolExecutor() as pool:
    for namespace in "ab":
        cluster.require_command("namespaces", "create", namespace)
    key = cluster.require_command(
        "keys", "create", "owner", "--namespace", "a", "--permission", "admin"
    )
    database = cluster.connect()
    table_id = database.create_table("a$t", [{"id": 0}], primary_key="id").describe().table_id

    def deregister_table():
        time.sleep(2 if IS_CONTROL else 0)
        return cluster.post("table/a$t/deregister", key=key, table_id=table_id)

    deregistration = pool.submit(deregister_table)
    time.sleep(0.4)
    rename = cluster.post("table/a$t/rename", {"new_table_name": "u", "new_namespace_id": ["b"]})
    status, names = deregistration.result().status_code, database.list_tables("b")
    finish(
        not rename.ok or len(names) == 1,
        "the rename is refused, or namespace b has the table",
        f"rename: {rename.status_code}, deregister: {status}, tables of b: {names}",
    )
