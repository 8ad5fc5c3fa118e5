# load: heavy
"""A write key sends valid Arrow streams of 8 MB in which 250,000 string views share one 4 MB value,
and disconnects. They must be refused, but each first holds a background thread to validate 1 TB of
UTF-8, so another tenant's REST write to that node hangs. `--control` shares a value of 20 bytes.
"""

import os
import random

import pyarrow as pa
from support.harness import (
    FAST_STORE,
    IS_CONTROL,
    Cluster,
    PeakRss,
    attempt,
    create_key,
    finish,
    ipc,
)

os.sched_setaffinity(
    0, random.sample(sorted(os.sched_getaffinity(0)), min(4, len(os.sched_getaffinity(0))))
)
VIEW_COUNT = 250_000

with Cluster(*FAST_STORE, "--cache-nodes", 1) as cluster, PeakRss(cluster.caches, kill_mib=2048):
    key = create_key(cluster, "tenant", "write")
    for name in ("tenant$t", "other"):
        cluster.post(f"/v1/table/{name}/create", pa.table({"text": ["a"]})).raise_for_status()
    _, view, data = pa.array(["é" * (10 if IS_CONTROL else 2_000_000)], pa.string_view()).buffers()
    column = pa.Array.from_buffers(
        pa.string_view(),
        VIEW_COUNT,
        [None, pa.py_buffer(view.to_pybytes()[:16] * VIEW_COUNT), data],
    )
    body = ipc(pa.table({"text": column}))
    for _ in range(4):
        attempt(lambda: cluster.post("/v1/table/tenant$t/insert", body, key=key, timeout=2))
    reply, seconds = attempt(
        lambda: cluster.post("/v1/table/other/insert", pa.table({"text": ["b"]}), timeout=45)
    )
finish(
    getattr(reply, "ok", False) and seconds < 10,
    "another tenant's insert of one row lands within 10 s",
    f"{getattr(reply, 'status_code', type(reply).__name__)} after {seconds:.0f} s",
)
