# load: heavy
"""A Lance client makes a column of 512 values of 1 MiB non-nullable. To check it for nulls, a node of 128 MiB
requests all of those values at once.

Promise: M1. With --control the values have 1 KiB.
"""

import os

import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    MIB,
    SMALL_CLUSTER,
    Cluster,
    PeakRss,
    attempt,
    call_route,
    finish,
    format_result,
)
from support.lance_clients import Bucket, open_dataset

MEMORY_MIB, LOCATION = 128, "existing/t.lance"
rows = pa.table({"payload": [os.urandom(1024 if IS_CONTROL else MIB) for _ in range(512)]})

with Cluster(*SMALL_CLUSTER, "--memory-bytes", f"{MEMORY_MIB}MiB", "--disk-bytes", 0) as cluster:
    os.environ["AWS_ENDPOINT_URL"] = cluster.ready["store"]["endpoint"]
    Bucket(cluster).write_dataset(rows, LOCATION)
    call_route(cluster, "register", {"location": LOCATION})
    dataset = open_dataset(cluster)
    with PeakRss(cluster.caches, 4000) as peak:
        result, _ = attempt(lambda: dataset.alter_columns({"path": "payload", "nullable": False}))
    is_nullable = open_dataset(cluster).schema.field("payload").nullable
finish(
    peak.mib <= 1.25 * MEMORY_MIB and not is_nullable,
    f"the change lands within about {MEMORY_MIB} MiB",
    f"{peak.mib} MiB, {format_result(result)}",
)
