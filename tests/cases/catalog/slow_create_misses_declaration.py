"""A name is declared with properties during the upload of a create or an overwrite, which must keep them.

`--control` declares it before the upload.
"""

import time

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, call_route, finish, ipc

BODY, PROPERTIES = ipc(pa.table({"id": range(1 << 20)})), {"owner": "a"}


def declare_table(name):
    cluster.post(f"/v1/table/{name}/declare", {"properties": PROPERTIES}).raise_for_status()


def generate_chunks(name):
    yield BODY[:-100]
    if not IS_CONTROL:
        # No route shows a staged table.
        time.sleep(1)
        declare_table(name)
    yield BODY[-100:]


with Cluster(*SMALL_CLUSTER) as cluster:
    actual = []
    for mode in ["create", "overwrite"]:
        if IS_CONTROL:
            declare_table(mode)
        cluster.post(
            f"/v1/table/{mode}/create", generate_chunks(mode), mode=mode
        ).raise_for_status()
        actual.append(call_route(cluster, "describe", name=mode)["properties"])
finish(actual == [PROPERTIES] * 2, PROPERTIES, actual)
