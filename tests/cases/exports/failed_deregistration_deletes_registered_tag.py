"""A table is registered with the tag `a`, which is then deleted through Pennon. A deregistration
deletes the tag's file, and fails on a later listing. The table is dropped with no retention set, so
the final deletion must leave it as registered, but the tag is gone.
With --control nothing is deregistered, and the tag stays.
"""

import threading

import lance
import pyarrow as pa
from support.deployment import Deployment, create_s3_client, poll_until
from support.harness import IS_CONTROL, finish
from support.lance_clients import create_plain_tag
from support.store_proxies import HandlerProxy, ProxyHandler

LOCATION = "old/t"


def count_objects(prefix):
    return store.list_objects_v2(Bucket="pennon", Prefix=f"{LOCATION}/{prefix}")["KeyCount"]


class RefusingProxy(HandlerProxy):
    is_enabled = False

    def intercept_request(self, handler):
        is_refused = self.is_enabled and handler.command == "GET" and not count_objects("_refs/t")
        if is_refused:
            handler.send_s3_error(403, "AccessDenied")
        return is_refused


settings = {
    "default_retention_s": 3,
    "transaction_lifetime_s": 2,
    "archive_interval_ms": 200,
    "cleanup_interval_ms": 200,
}
cluster = Deployment(1, 1, settings, {"export_interval_s": 1}, latency_ms=(0, 0))
proxy = RefusingProxy(("127.0.0.1", 0), ProxyHandler)
proxy.store_address = cluster.simulator.config["address"]
threading.Thread(target=proxy.serve_forever, daemon=True).start()
endpoint = f"http://127.0.0.1:{proxy.server_port}"
cluster.caches[0].config["store"] = cluster.store | {"endpoint": endpoint}
with cluster:
    store, options = create_s3_client(cluster.store), cluster.get_storage_options()
    uri = f"s3://pennon/{LOCATION}"
    tags = lance.write_dataset(pa.table({"id": [0]}), uri, storage_options=options).tags
    create_plain_tag(tags, "a", 1)
    tags.replace_metadata("a", {"model": "first"})
    expected = [0], tags.list()
    cluster.post("table/t/register", {"location": uri}).raise_for_status()
    cluster.post("table/t/tags/delete", {"tag": "a"}).raise_for_status()
    cluster.connect().open_table("t").append([{"id": 1}])
    proxy.is_enabled = True
    assert IS_CONTROL or cluster.post("table/t/deregister").status_code == 500
    proxy.is_enabled = False
    cluster.post("table/t/drop").raise_for_status()
    assert poll_until(lambda: not count_objects("_refs/branches/"), 45), "no final deletion"
    dataset = lance.dataset(uri, storage_options=options)
    state = dataset.to_table()["id"].to_pylist(), dataset.tags.list()
    finish(state == expected, expected, state)
