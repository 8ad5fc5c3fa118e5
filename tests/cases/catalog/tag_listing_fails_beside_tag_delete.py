"""REST tags/list runs while another client deletes a tag of a version that is past its retention, or
overwrites the table. The listing fails with the definite 404 VersionNotFound, or with 409 Conflict.
No fault is injected. The Conflict showed in 4 of 4 runs. VersionNotFound is a race, seen with history_s = 1.

Promise: R6 (a read by name restarts on the new table). A listing names no version, so it must not
get VersionNotFound.

Cause: api/rest/tags.rs, list_tags, copies the tags, and then builds the manifest of each in turn for its
size. It propagates the error of a version that has lost its tag since. It also calls resolve_table
and not read_table, so nothing restarts it after an overwrite.

--control makes each change before the listing starts.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from support.harness import IS_CONTROL, finish
from support.network import RestError, start_cluster

TAG_COUNT = 300


def list_tags(url):
    try:
        return len(api.post("t/tags/list", url=url)["tags"])
    except RestError as error:
        return str(error)


with (
    start_cluster(store_latency_ms=(0, 1), cache={"history_s": 1}) as cluster,
    ThreadPoolExecutor(1) as executor,
):
    api, rows, outcomes = cluster.api, pa.table({"id": [0]}), []
    table = api.connect().create_table("t", rows, "id", retention_s=1)
    for index in range(TAG_COUNT):
        api.post("t/tags/create", {"tag": f"t{index:03}", "version": table.upsert(rows).version})
    time.sleep(8)
    changes = [
        lambda: api.post("t/tags/delete", {"tag": f"t{TAG_COUNT - 10}"}),
        lambda: api.post("t/create", rows, mode="overwrite"),
    ]
    # Each listing uses a node that has not yet built the manifests.
    for url, apply_change in zip(api.urls[:2], changes, strict=True):
        if IS_CONTROL:
            apply_change()
        listing = executor.submit(list_tags, url)
        time.sleep(0.03)
        if not IS_CONTROL:
            apply_change()
        outcomes.append(listing.result())
finish(all(isinstance(it, int) for it in outcomes), "two tag counts", outcomes)
