"""A trailing slash in `advertised_url` is accepted, and then `to_lance()` opens no table.

Trigger: `advertised_url = "http://host:port/"`. The node starts, is ready and `pennon status` shows it
as serving, and native requests work. `to_lance()` fails with the retryable `UnavailableError`
"there is no route POST //v1/table/t/describe". `store.endpoint` and `--url` accept such a slash.
Broken promise: L1 and configuration.md (`advertised_url`: what clients connect to).
Cause: `build_node_info` in pennon-server/src/node.rs publishes the text as it is, and
`CacheConfig::validate` checks only its prefix. Clients append `/v1/...` to it.
`--control` omits the slash. A refusal at start-up passes too.
"""

import os

import lance
import lance_namespace
from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish, format_result

with Deployment(1, 1, latency_ms=(1, 3)) as cluster:
    os.environ.update(
        AWS_ENDPOINT_URL=cluster.store["endpoint"],
        AWS_REGION=cluster.store["region"],
        AWS_ACCESS_KEY_ID=cluster.store["access_key_id"],
        AWS_SECRET_ACCESS_KEY=cluster.store["secret_access_key"],
    )
    node = cluster.caches[0]
    cluster.stop(node)
    cluster.start(node, advertised_url=node.url + ("" if IS_CONTROL else "/"))
    if not cluster.is_ready(node, 20):
        finish(
            "advertised_url" in cluster.read_log(node), "a refusal", cluster.read_log(node)[-300:]
        )
    table = cluster.connect().create_table("t", [{"id": 1}])
    namespace = lance_namespace.connect("rest", {"uri": node.url, "header.x-api-key": cluster.key})
    openers = {
        "to_lance": lambda: table.snapshot().to_lance(),
        "pylance": lambda: lance.dataset(namespace_client=namespace, table_id=["t"]),
    }
    row_counts = {
        name: format_result(attempt(lambda opener=opener: opener().to_table().num_rows)[0])
        for name, opener in openers.items()
    }
finish(set(row_counts.values()) == {"1"}, "each client reads 1 row", row_counts)
