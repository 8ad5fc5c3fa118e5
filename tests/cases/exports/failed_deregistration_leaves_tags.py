"""A deregistration fails because the store refuses one tag file, after it has written another. That
file is never undone, with two effects. A created table's tag is deleted through Pennon, cleanup
deletes its manifest, and the cluster is lost: the export cannot be registered ("a tag names missing
version"). A registered table, whose tag was moved through Pennon, is dropped with no retention set:
the final deletion deletes the tag that it was registered with. With --control nothing is deregistered.
"""

import threading
import time

import lance
import pyarrow as pa
from support.deployment import Deployment, create_s3_client
from support.harness import IS_CONTROL, finish
from support.lance_clients import create_plain_tag
from support.store_proxies import HandlerProxy, ProxyHandler


class RefusingProxy(HandlerProxy):
    def intercept_request(self, handler):
        is_refused = handler.command == "PUT" and "/z.json" in handler.path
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
    database, options = cluster.connect(), cluster.get_storage_options()

    def call_route(route, body=None):
        cluster.post(f"table/{route}", body).raise_for_status()

    uri = "s3://pennon/old/registered"
    create_plain_tag(
        lance.write_dataset(pa.table({"id": [0]}), uri, storage_options=options).tags, "a", 1
    )
    call_route("registered/register", {"location": uri})
    location = database.create_table("created", [{"id": 0}]).describe().location
    for name, route in [("registered", "update"), ("created", "create")]:
        table = database.open_table(name)
        version = table.append([{"id": 1}]).version
        call_route(f"{name}/tags/{route}", {"tag": "a", "version": version})
        call_route(f"{name}/tags/create", {"tag": "z", "version": version})
        table.append([{"id": 2}])
        assert IS_CONTROL or cluster.post(f"table/{name}/deregister").status_code == 500
    call_route("registered/drop")
    for tag in "az":
        call_route("created/tags/delete", {"tag": tag})
    database.open_table("created").append([{"id": 3}])
    time.sleep(25)
    tags = lance.dataset(uri, storage_options=options).tags.list()
    versions = {name: tag["version"] for name, tag in tags.items()}

    cluster.stop(*cluster.voters, *cluster.caches)
    create_s3_client(cluster.store).delete_object(Bucket="pennon", Key="_pennon/owner")
    cluster.recreate_cluster()
    response = cluster.post("table/created/register", {"location": location})
    finish(
        versions == {"a": 1} and response.ok,
        "the dropped table has tag a at version 1, and the export is registered",
        f"tags {versions}; register: {response.status_code} {response.text[:100]}",
    )
