"""The store answers 501 to the PUT of an append. The client must get `Internal`, but is told to
correct its request. The control has the store answer 403.
"""

import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, attempt, finish
from support.store_proxies import ProxiedCluster

STORE_ERROR = (403, "AccessDenied") if IS_CONTROL else (501, "NotImplemented")


def refuse_upload(request):
    if request.command == "PUT" and "/shared/" in request.path:
        request.send_s3_error(*STORE_ERROR)
        return True


with ProxiedCluster(*FAST_STORE, "--cache-nodes", 1) as cluster:
    table = cluster.connect().create_table("memories", [{"id": 1}], "id")
    cluster.proxy.intercept_request = refuse_upload
    error, _ = attempt(lambda: table.append([{"id": 2}]))
    kinds = [
        error.kind,
        cluster.post("/v1/table/memories/insert", pa.table({"id": [2]})).json()["kind"],
    ]
    finish(kinds == ["Internal", "Internal"], "Internal in Python and over REST", kinds)
