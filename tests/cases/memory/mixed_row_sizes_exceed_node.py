# expected-failure: race
# load: heavy
"""Upserts and gets of rows of 6 KB to 5 MB take a node of 256 MiB without a disk a few percent over
its `memory_bytes`. Its cache cannot give up as much as the allocator retains.

With --control no client writes.
"""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pyarrow as pa
from support.harness import IS_CONTROL, MIB, Cluster, PeakRss, finish

import pennon

ROW_COUNT, MEMORY_MIB = 16_000, 256
RANDOM_BYTES = os.urandom(16 * MIB)


def build_value(key):
    size = (1 + key % 5) * MIB if key % 2001 == 0 else 200_000 if key % 211 == 0 else 6000
    offset = random.randrange(8 * MIB)
    return RANDOM_BYTES[offset : offset + size]


def upsert_rows(keys):
    table.upsert(pa.table({"id": keys, "value": list(map(build_value, keys))}))


def repeat_request(send_request, key_count):
    while time.time() < deadline and peak.mib <= MEMORY_MIB:
        with suppress(pennon.UnavailableError):
            send_request(random.sample(range(ROW_COUNT), key_count))
        time.sleep(0.03)


limits = ["--memory-bytes", MEMORY_MIB * MIB, "--disk-bytes", 0]
with Cluster("--catalog-nodes", 1, "--cache-nodes", 1, *limits) as cluster:
    table = cluster.connect().create_table("t", [{"id": 0, "value": b""}], "id")
    for first_key in range(0, ROW_COUNT, 500):
        upsert_rows(range(first_key, first_key + 500))
    clients = [(table.get, 10)] * 5 + [(table.get, 1500)] * 4
    clients += [] if IS_CONTROL else [(upsert_rows, 40)] * 3
    deadline = time.time() + 40
    with PeakRss(cluster.caches) as peak, ThreadPoolExecutor(len(clients)) as pool:
        list(pool.map(lambda client: repeat_request(*client), clients))
finish(peak.mib <= MEMORY_MIB, f"an RSS of at most {MEMORY_MIB} MiB", f"{peak.mib} MiB")
