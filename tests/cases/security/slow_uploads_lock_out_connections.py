"""An upload counts 280 KiB against the connections' eighth of memory_bytes, so about 470 unfinished
ones reset every new connection.
"""

import os
import resource
import socket
import time
import urllib.parse

import pyarrow as pa
import requests
from support.harness import FAST_STORE, Cluster, attempt, exit_case, ipc, rss_mib

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
rows = pa.table({"v": [os.urandom(5_000) for _ in range(100)]})
body = ipc(rows)
with Cluster(
    "--cache-nodes", 1, "--catalog-nodes", 1, *FAST_STORE
) as cluster:  # memory_bytes is 1 GiB.
    cluster.post("/v1/table/t/create", rows).raise_for_status()
    url, connections = urllib.parse.urlparse(cluster.url), []
    head = f"POST /v1/table/t/insert HTTP/1.1\r\nhost: x\r\nx-api-key: {cluster.key}\r\ncontent-length: {len(body)}\r\n\r\n"
    for _ in range(600):
        connections.append(socket.create_connection((url.hostname, url.port), timeout=5))
        attempt(lambda: connections[-1].sendall(head.encode() + body[:100_000]))
        time.sleep(0.002)
    time.sleep(5)
    calls = {
        "take": lambda: cluster.post("/v1/table/t/take", {"row_ids": [1]}).raise_for_status(),
        "/ready": lambda: requests.get(f"{cluster.url}/ready", timeout=5).raise_for_status(),
        "connect": cluster.connect,
    }
    failures = [name for name, call in calls.items() if isinstance(attempt(call)[0], Exception)]
    size_mib = rss_mib(cluster.caches[0])
print(
    f"expected new clients to be served beside 600 unfinished uploads; got failures of {failures} at RSS {size_mib} MiB"
)
exit_case(has_failed=bool(failures))
