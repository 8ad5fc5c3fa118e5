"""A REST upsert times out and closes its connection while the store delays its PUT by 3 s. A newer
value is then acknowledged. The closed write is not cancelled, so its value replaces the newer one.
The control closes a native client.
"""

import subprocess
import sys
import threading
import time

import pyarrow as pa
from support.harness import IS_CONTROL, attempt, empty_caches, finish
from support.store_proxies import ProxiedCluster

UPSERT = {"on": "id", "when_matched_update_all": "true", "when_not_matched_insert_all": "true"}
OLD_ROW, NEW_ROW = {"id": 1, "text": "abandoned value"}, {"id": 1, "text": "acknowledged value"}

with ProxiedCluster("--cache-nodes", 1) as cluster:
    table = cluster.connect().create_table("memories", [{"id": 1, "text": "first value"}], "id")
    is_uploading = threading.Event()

    def delay_upload(request):
        if request.command == "PUT" and OLD_ROW["text"].encode() in request.body:
            is_uploading.set()
            time.sleep(3)

    cluster.proxy.intercept_request = delay_upload
    if IS_CONTROL:
        program = f"import pennon; pennon.connect({cluster.url!r}, {cluster.key!r}).open_table('memories').upsert([{OLD_ROW}])"
        with subprocess.Popen([sys.executable, "-c", program]) as client:
            is_uploading.wait(60)
            client.kill()
    else:
        rows = pa.Table.from_pylist([OLD_ROW])
        print(
            attempt(
                lambda: cluster.post("/v1/table/memories/merge_insert", rows, timeout=1, **UPSERT)
            )
        )
    table.upsert([NEW_ROW])
    time.sleep(5)
    cancelled_count = cluster.metric(cluster.caches[0], "pennon_cancelled_writes_total")
    empty_caches(cluster)
    rows = table.get([1]).to_pylist()
    finish(rows == [NEW_ROW], [NEW_ROW], f"{rows}, with {cancelled_count:.0f} cancelled writes")
