"""A registered table with tags, on a cluster whose nodes reach the store through a proxy."""

import contextlib
import threading
from functools import partial

import lance
import pyarrow as pa
from support.deployment import Deployment, create_s3_client, poll_until
from support.harness import FAST_STORE, Cluster, call_route, finish
from support.lance_clients import Bucket, create_plain_tag
from support.releases import build_unpack_prefix
from support.store_proxies import HandlerProxy, ProxyHandler

URI = "s3://pennon/old/t"
SETTINGS = {
    "default_retention_s": 3,
    "transaction_lifetime_s": 2,
    "archive_interval_ms": 200,
    "cleanup_interval_ms": 200,
    "ownership_lease_ms": 3000,
}


@contextlib.contextmanager
def start_proxied_cluster():
    cluster = Deployment(1, 1, SETTINGS, {"export_interval_s": 1}, latency_ms=(0, 0))
    proxy = HandlerProxy(("127.0.0.1", 0), ProxyHandler)
    proxy.store_address = cluster.store["endpoint"].removeprefix("http://")
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    for node in cluster.caches + cluster.voters:
        node.config["store"] = cluster.store | {"endpoint": f"http://127.0.0.1:{proxy.server_port}"}
    with cluster:
        yield cluster, proxy


def refuse_requests(proxy, is_refused):
    def intercept_request(handler):
        if result := is_refused(handler):
            handler.send_s3_error(403, "AccessDenied")
        return result

    proxy.intercept_request = intercept_request


def count_objects(cluster, prefix):
    return create_s3_client(cluster.store).list_objects_v2(
        Bucket="pennon", Prefix=f"old/t/{prefix}"
    )["KeyCount"]


def fail_deregistration(cluster, proxy, prepare=lambda: None):
    """Deletes, moves and creates a tag, and fails a deregistration once it has written them."""
    options = cluster.get_storage_options()
    tags = lance.write_dataset(pa.table({"id": [0]}), URI, storage_options=options).tags
    create_plain_tag(tags, "deleted", 1)
    create_plain_tag(tags, "moved", 1)
    cluster.post("table/t/register", {"location": URI}).raise_for_status()
    version = cluster.connect().open_table("t").append([{"id": 1}]).version
    cluster.post("table/t/tags/delete", {"tag": "deleted"}).raise_for_status()
    cluster.post("table/t/tags/update", {"tag": "moved", "version": version}).raise_for_status()
    cluster.post("table/t/tags/create", {"tag": "new", "version": version}).raise_for_status()
    prepare()
    refuse_requests(
        proxy,
        lambda handler: (
            handler.command == "GET" and not count_objects(cluster, "_refs/tags/deleted")
        ),
    )
    assert cluster.post("table/t/deregister").status_code == 500
    refuse_requests(proxy, lambda handler: False)
    return tags


def drop_and_list_tags(cluster, tags):
    """Drops the table, and returns the version of each tag that the final deletion leaves."""
    cluster.post("table/t/drop").raise_for_status()
    assert poll_until(lambda: not count_objects(cluster, "_refs/branches/"), 45), (
        "no final deletion"
    )
    return {name: tag["version"] for name, tag in tags.list().items()}


def check_drop_of_fault_fixture(has_catalog):
    """Drops the tables of tests/fault_fixture.py, and ends the case by the tags that are left."""
    settings = [f"--catalog-set={name}={value}" for name, value in SETTINGS.items()]
    prefix = build_unpack_prefix("faults/16d2364", has_catalog)
    names, actual = ["in_snapshot", "in_log"], []
    with Cluster("--cache-nodes=1", *FAST_STORE, *settings, prefix=prefix) as cluster:
        if not has_catalog:
            cluster.cli("restore").check_returncode()
        for name in names:
            call_route(cluster, "drop", name=name)
        for name in names:
            open_dataset = partial(Bucket(cluster).open_dataset, f"old/{name}")
            list_keys = partial(Bucket(cluster).list_keys, f"old/{name}/_versions/1")
            assert poll_until(lambda it=list_keys: len(it()) == 2, 90), f"{name} is not deleted"
            actual.append({tag: it["version"] for tag, it in open_dataset().tags.list().items()})
    expected = [{"kept": 1, "deleted": 1, "moved": 1, "raised": 1, "lowered": 2}] * len(names)
    finish(actual == expected, expected, actual)
