# load: heavy
"""A tenant's write key commits one manifest of 230 KB with a high max_fragment_id and an index that
covers over 2^30 fragment ids. It must be refused, or land without harm. Every leader instead plans
a renumbering on its sequencer, id by id, fails and repeats it, so other tables' commits stall, also
after a restart. `--control` covers one fragment.
"""

import struct
import time
import uuid

import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, Cluster, PeakRss, attempt, create_key, finish
from support.manifests import CREATE_INDEX, MAX_FRAGMENT_ID, Gateway, encode_bitmap_range, set_field

MAX_VOTER_MIB, ID_COUNT = 2048, (1 << 30) + 65536

with Cluster(*FAST_STORE) as cluster, PeakRss(cluster.catalogs, kill_mib=MAX_VOTER_MIB) as peak:
    key = create_key(cluster, "tenant", "write")
    cluster.post("/v1/table/tenant$t/create", pa.table({"id": [1]}), key=key).raise_for_status()
    cluster.post("/v1/table/other/create", pa.table({"id": [0]})).raise_for_status()
    gateway = Gateway(cluster, "tenant$t", key, timeout_s=5)
    manifest = gateway.read_manifest(1)
    bitmap = (
        struct.pack("<IIHHIH", 12346, 1, 0, 0, 16, 0)
        if IS_CONTROL
        else encode_bitmap_range(0, ID_COUNT)
    )
    index = [(1, [(1, uuid.uuid4().bytes)]), (2, 0), (3, b"id_idx"), (4, 1)]
    manifest.indices = [[*index, (5, bitmap)]]
    set_field(manifest.fields, MAX_FRAGMENT_ID, 2**32 - 2)
    result, _ = attempt(lambda: gateway.commit_manifest(manifest, CREATE_INDEX, [(1, index)]))

    def measure_appends(duration_s):
        outcomes, end_time = [], time.time() + duration_s
        while time.time() < end_time:
            reply, seconds = attempt(
                lambda: cluster.post("/v1/table/other/insert", pa.table({"id": [1]}), timeout=10)
            )
            outcomes.append(getattr(reply, "ok", False) and seconds < 5)
            time.sleep(0.5)
        return (
            f"{sum(outcomes)} of {len(outcomes)} appends to another table landed within 5 s",
            all(outcomes),
        )

    before, is_available = measure_appends(40)
    for node in cluster.catalogs:
        cluster.kill(node)
    for node in cluster.catalogs:
        cluster.start(node, wait=False)
    time.sleep(8)
    after, is_available_after_restart = measure_appends(40)
finish(
    is_available and is_available_after_restart and peak.mib < MAX_VOTER_MIB,
    f"other tables commit, and each voter stays below {MAX_VOTER_MIB} MiB",
    f"the commit gave {type(result).__name__}; {before}; after a restart of all voters, {after}; peak {peak.mib} MiB",
)
