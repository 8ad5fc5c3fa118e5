"""A second restore of one archive object gives a lost commit's table id and version to another.

Trigger: the clocks are behind those of the archived cluster. The restored cluster acknowledges a
commit while the store refuses its first archive object, loses its disk, and is restored again.
Broken promise: catalog.md (every table gets a new id). A snapshot of the lost version reads later rows.
Cause: both restores derive the ids from the archive's `metadata_version`.
`--control` lets the first restore archive.
"""

import threading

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


def append_row():
    table = cluster.connect(write_timeout_s=3).open_table("t")
    table.append([{"id": 2, "text": "lost"}])
    return table.snapshot()


cluster = Deployment(1, 1, {"ownership_lease_ms": 3000}, latency_ms=(1, 3))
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

    cluster.recreate_cluster()
    if not IS_CONTROL:
        proxy.intercept_request = refuse_archive
    with cluster.start_command("restore") as restore:
        assert poll_until(lambda: archive_attempted.is_set() or restore.poll() == 0)
        snapshot, _ = attempt(append_row)
        restore.kill()
    cluster.recreate_cluster()
    proxy.intercept_request = lambda _: False
    cluster.require_command("restore")
    cluster.connect().open_table("t").upsert(LATER_ROWS)
    print(f"the first append: {snapshot!r}")
    rows = None
    if not isinstance(snapshot, Exception):
        rows, _ = attempt(lambda: snapshot.get([2]).to_pylist())
finish(rows != LATER_ROWS, "no later row in the snapshot of the first append", rows)
