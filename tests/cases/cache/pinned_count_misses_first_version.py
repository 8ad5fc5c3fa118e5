"""A pinned REST `count_rows` says that an acknowledged version does not exist.

Trigger: pylance creates a table, which declares it and then commits version 1. A cache node whose link to the
catalog stalls for a second in between gets `count_rows` with that version and `table_id`. `--control` has no stall.

Broken: B2, B4 and C1. The answer is a final 404 `VersionNotFound` ("is declared and has no version yet") for a
version that the client has just read on another node.

Cause: `read_table_version` (`api/rest/call.rs`) skips the barrier, and `get_table_state` (`api/rest/versions.rs`)
trusts `is_created` of the stale `TableInfo`. A `take` by keys has the same path, through `get_schemas`.
"""

import os
import threading
import time

import lance
import lance_namespace
import pyarrow as pa
from support.harness import IS_CONTROL, attempt, finish, format_result
from support.lance_clients import KEY_METADATA
from support.network import start_cluster

SCHEMA = pa.schema([pa.field("id", pa.int64(), nullable=False, metadata=KEY_METADATA)])

with start_cluster() as cluster:
    api, node, results = cluster.api, cluster.caches[2], {}
    os.environ["AWS_ENDPOINT_URL"] = api.store_url
    namespace = lance_namespace.connect(
        "rest", {"uri": api.urls[0], "header.x-api-key": api.api_key}
    )
    for route, body in [("count_rows", {}), ("take", {"keys": [1]})]:
        options = api.post(f"{route}/declare")
        storage_options = options["storage_options"]
        writer_url = storage_options["aws_endpoint"]
        node, other = sorted(cluster.caches, key=lambda it: writer_url.startswith(it.url))[::2]
        time.sleep(0.5)
        if not IS_CONTROL:
            cluster.cut(cluster.voters, [node], is_one_way=True)
        rows = pa.table({"id": [1, 2]}, SCHEMA)
        lance.write_dataset(
            rows, options["location"], storage_options=storage_options, enable_stable_row_ids=True
        )
        table_id = api.send(f"{route}/describe", url=other.url).headers["x-pennon-table-id"]

        def read_version(url):
            return api.send(f"{route}/{route}", {"version": 1, **body}, url, table_id=table_id).ok

        assert read_version(other.url)
        timer = threading.Timer(0.5, cluster.heal)
        timer.start()
        results[route] = format_result(attempt(lambda: read_version(node.url))[0])
        timer.join()
finish(set(results.values()) == {"True"}, "version 1 is read", results)
