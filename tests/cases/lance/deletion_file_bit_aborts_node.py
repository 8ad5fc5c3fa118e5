# load: heavy
"""One bit of a 700-byte deletion file from pylance is flipped: in the declared size of its
compressed buffer. Its commit must be refused. It instead aborts each cache node that gets it.
`--control` leaves the file intact.
"""

import time

import pyarrow as pa
from support.harness import (
    FAST_STORE,
    IS_CONTROL,
    Cluster,
    PeakRss,
    attempt,
    count_running,
    create_key,
    find_log_line,
    finish,
)
from support.manifests import Gateway

ZSTD_MAGIC = bytes.fromhex("28b52ffd")

with Cluster(*FAST_STORE) as cluster, PeakRss(cluster.caches, kill_mib=2048):
    key = create_key(cluster, "tenant", "write")
    table = cluster.connect(key).create_table("tenant$t", pa.table({"id": range(1000)}))
    fragment = (
        table.snapshot().to_lance().get_fragments()[0].delete("id < 60 and id % 2 = 0").to_json()
    )
    gateway = Gateway(cluster, "tenant$t", key)
    data = bytearray(gateway.get_object(f"_deletions/0-1-{fragment['deletion_file']['id']}.arrow"))
    if not IS_CONTROL:
        data[data.index(ZSTD_MAGIC) - 1] ^= 0x10
    fragment["deletion_file"]["id"] = 2**40
    gateway.put_object(f"_deletions/0-1-{2**40}.arrow", data)
    request = {"transaction": {"read_version": 1, "updated_fragments": [fragment]}}
    replies = [
        attempt(
            lambda: cluster.post(
                "/v1/table/tenant$t/commit_transaction", request, key=key, url=node["url"]
            )
        )[0]
        for node in cluster.caches
    ]
    time.sleep(1)
    running_count, log_line = (
        count_running(cluster.caches),
        find_log_line(cluster, cluster.caches, "memory allocation"),
    )
finish(
    running_count == 3,
    "3 cache nodes run after the commit is sent to each",
    f"{running_count} run; replies: {[getattr(reply, 'status_code', type(reply).__name__) for reply in replies]}; log: {log_line}",
)
