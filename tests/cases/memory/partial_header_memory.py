# load: heavy
"""The partly received header of an Arrow IPC message, up to 8 MiB for each upload, is tracked
memory and is never refused.
"""

import socket
import time
import urllib.parse

import pyarrow as pa
from support.harness import FAST_STORE, Cluster, PeakRss, attempt, exit_case, ipc

body = ipc(pa.table({"v": [1]}).replace_schema_metadata({"notes": "x" * 8_000_000}))
with Cluster(
    "--cache-nodes", 1, "--catalog-nodes", 1, *FAST_STORE
) as cluster:  # memory_bytes is 1 GiB.
    cluster.post("/v1/table/t/create", pa.table({"v": [1]})).raise_for_status()
    url, connections = urllib.parse.urlparse(cluster.url), []
    head = f"POST /v1/table/t/insert HTTP/1.1\r\nhost: x\r\nx-api-key: {cluster.key}\r\ncontent-length: {len(body)}\r\n\r\n"
    with PeakRss(cluster.caches) as peak:
        for _ in range(300):
            connections.append(socket.create_connection((url.hostname, url.port), timeout=1))
            attempt(lambda: connections[-1].sendall(head.encode() + body[:7_900_000]))
        time.sleep(1)
print(
    f"expected RSS within 1024 MiB with 300 uploads paused inside an 8 MB schema; got {peak.mib} MiB"
)
exit_case(has_failed=not (peak.mib <= 1024))
