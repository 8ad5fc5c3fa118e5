"""A second restore gives the id of a lost registered table to another table.

Trigger: the clocks are behind those of the archived cluster. The restored cluster registers a table
while the store refuses its first archive object, loses its disk, and is restored again.
Broken promise: R5 (table ids are never reused) and B2. A snapshot of the registered table reads the rows
of a later table, and its handle deletes them.
Cause: `check_restore_archived` guards only commits. `RegisterTable` is a command, and its table has versions.
`--control` lets the first restore archive.
"""

import os
import threading

import lance
import pyarrow as pa
from support.deployment import Deployment, poll_until
from support.harness import IS_CONTROL, attempt, finish
from support.store_proxies import HandlerProxy, ProxyHandler

LATER_ROWS = [{"id": 2, "text": "later"}]
archive_attempted = threading.Event()


def refuse_archive(handler):
    if handler.command not in ("PUT", "POST") or "_pennon/archive/" not in handler.path:
        return False
    handler.send_s3_error(503, "SlowDown")
    archive_attempted.set()
    return True


cluster = Deployment(1, 1, {"ownership_lease_ms": 3000}, latency_ms=(1, 3))
os.environ["AWS_ENDPOINT_URL"] = cluster.store["endpoint"]
[voter] = cluster.voters
proxy = HandlerProxy(("127.0.0.1", 0), ProxyHandler)
proxy.store_address = cluster.simulator.config["address"]
threading.Thread(target=proxy.serve_forever, daemon=True).start()
voter.config["store"] = cluster.store | {"endpoint": f"http://127.0.0.1:{proxy.server_port}"}
with cluster:
    cluster.stop(voter, *cluster.caches)
    cluster.wipe(voter)
    clock_prefix = cluster.build_clock_prefix(600)
    cluster.start(voter, prefix=clock_prefix, create_cluster=True)
    cluster.start(*cluster.caches, prefix=clock_prefix)
    cluster.require_ready()
    cluster.connect().create_table("t", [{"id": 1, "text": "a"}], primary_key="id")
    cluster.require_command("archive")
    uri = "s3://pennon/external/registered.lance"
    rows = pa.table({"id": [2], "text": ["registered"]})
    options = cluster.get_storage_options()
    lance.write_dataset(rows, uri, storage_options=options, enable_stable_row_ids=True)

    cluster.recreate_cluster()
    if not IS_CONTROL:
        proxy.intercept_request = refuse_archive
    with cluster.start_command("restore") as restore:
        assert poll_until(lambda: archive_attempted.is_set() or restore.poll() == 0)
        response = cluster.post("table/registered/register", {"location": uri})
        restore.kill()
    if response.status_code in (503, 504):
        finish(True, "a refusal or a new table id", response.text)
    assert response.ok, response.text
    table = cluster.connect().open_table("registered")
    snapshot = table.snapshot()
    print(snapshot, snapshot.take([0]).to_pylist())
    cluster.recreate_cluster()
    proxy.intercept_request = lambda _: False
    cluster.require_command("restore")
    later_table = cluster.connect().create_table("later", LATER_ROWS)
    later_table.append([{"id": 3, "text": "b"}])
    rows, _ = attempt(lambda: snapshot.take([0]).select(["id", "text"]).to_pylist())
    print("a delete through the old handle:", attempt(lambda: table.delete(row_ids=[0]))[0])
    row_count = len(later_table.take([0]))
finish(
    rows != LATER_ROWS and row_count == 1, "TableNotFound, and 1 row", f"{rows!r}, {row_count} rows"
)
