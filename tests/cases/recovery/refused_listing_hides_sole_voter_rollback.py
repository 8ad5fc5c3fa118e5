"""A sole voter starts from an old disk while the store refuses its listings with 403 for a few seconds.
It must not write to the archive, where its next object hides the later table from `restore`.

Broken: O1 and O2. Cause: `verify_log` takes every error that is not transient for a damaged archive,
and then counts the log as verified until the process ends. --control refuses no listing.
"""

import threading
import time

import pyarrow as pa
import requests
from support.deployment import Deployment, poll_until
from support.harness import IS_CONTROL, finish
from support.registered_tags import refuse_requests
from support.store_proxies import HandlerProxy, ProxyHandler

SETTINGS = {"ownership_lease_ms": 2000, "archive_interval_ms": 3_600_000}
refused_event = threading.Event()


def is_archive_listing(handler):
    if is_listing := "list-type" in handler.path and "archive" in handler.path:
        refused_event.set()
    return is_listing and not IS_CONTROL


def create_archived_table(name):
    cluster.post(f"table/{name}/create", pa.table({"id": [1]})).raise_for_status()
    cluster.require_command("archive")


cluster = Deployment(1, 1, SETTINGS, latency_ms=(0, 0))
(voter,), proxy = cluster.voters, HandlerProxy(("127.0.0.1", 0), ProxyHandler)
proxy.store_address = cluster.simulator.config["address"]
threading.Thread(target=proxy.serve_forever, daemon=True).start()
voter.config["store"] = cluster.store | {"endpoint": f"http://127.0.0.1:{proxy.server_port}"}
refuse_requests(proxy, lambda handler: False)
with cluster:
    create_archived_table("first")
    cluster.stop(voter)
    cluster.back_up_disk(voter)
    cluster.start(voter)
    cluster.require_ready()
    create_archived_table("later")
    cluster.stop(voter, *cluster.caches)
    cluster.roll_back_disk(voter)
    refuse_requests(proxy, is_archive_listing)
    cluster.start(voter, *cluster.caches)
    assert refused_event.wait(30), "the voter has not listed the archive"
    time.sleep(2)
    refuse_requests(proxy, lambda handler: False)
    poll_until(
        lambda: (
            voter.process.poll() or cluster.post("table/first/insert", pa.table({"id": [2]})).ok
        ),
        30,
    )
    if voter.process.poll() is None:
        cluster.run_command("archive")
    cluster.recreate_cluster()
    cluster.require_command("restore")
    url, headers = f"{cluster.caches[0].url}/v1/namespace/$/table/list", {"x-api-key": cluster.key}
    names = requests.get(url, headers=headers, timeout=30).json()["tables"]
finish(names == ["first", "later"], ["first", "later"], names)
