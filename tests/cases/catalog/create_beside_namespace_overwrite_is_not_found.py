"""A create that loses to an overwrite of its empty namespace gets `TableNotFound`.

Trigger: `namespace/create` with `mode=overwrite` runs during a create. A drop of the namespace does the
same, also to a native create. `--control` overwrites the namespace first.

Broken: B5. The namespace exists throughout, and a retry would land, but the error is not retryable and
names the id of a hidden table.

Cause: `drop_namespace` (`state/commands.rs`) removes the staged table, and `write/create.rs` passes on
the error of its next step.
"""

import time

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish, ipc

with Cluster(*SMALL_CLUSTER) as cluster:

    def overwrite_namespace():
        cluster.post("/v1/namespace/n/create", {"mode": "overwrite"}).raise_for_status()

    def generate_body():
        stream = ipc(pa.table({"id": [1]}))
        yield stream[:-16]
        time.sleep(1)
        if not IS_CONTROL:
            overwrite_namespace()
        yield stream[-16:]

    overwrite_namespace()
    response = cluster.post("/v1/table/n$t/create", generate_body())
    finish(
        response.ok or response.json()["retryable"],
        "success or a retryable error",
        response.status_code if response.ok else response.text,
    )
