# load: heavy
"""Concurrent reads of old versions of a bulk load take gigabytes of the leader's memory.

Trigger: 100 appends of 16,000 SHA-256 keys leave the catalog's memory. 100 clients then each tag and
read one of those versions, and the leader decodes the load's keys for each. The control has
one client.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, PeakRss, finish

COMMIT_COUNT, ROW_COUNT, MAX_MIB = 100, 16_000, 1024


def append_rows():
    data = pa.py_buffer(os.urandom(32 * ROW_COUNT).hex().encode())
    keys = pa.Array.from_buffers(pa.binary(64), ROW_COUNT, [None, data]).cast(pa.string())
    return table.append(pa.table({"id": keys})).version


def read_version(version):
    body = {"tag": f"v{version}", "version": version}
    # A busy machine may exceed the command's timeout.
    assert cluster.post("table/t/tags/create", body).status_code in (200, 504)
    return table.snapshot(version).to_lance().count_rows()


with Deployment(catalog={"transaction_lifetime_s": 10}) as cluster:
    table = cluster.connect().create_table("t", pa.schema([("id", pa.string())]), primary_key="id")
    versions = [append_rows() for _ in range(COMMIT_COUNT)]
    time.sleep(30)
    voters = [{"pid": node.process.pid} for node in cluster.voters]
    with (
        PeakRss(voters, kill_mib=6000) as peak,
        ThreadPoolExecutor(1 if IS_CONTROL else COMMIT_COUNT) as executor,
    ):
        row_counts = list(executor.map(read_version, versions))
    assert row_counts == [(index + 1) * ROW_COUNT for index in range(COMMIT_COUNT)]
    finish(peak.mib <= MAX_MIB, f"an RSS of at most {MAX_MIB} MiB", f"{peak.mib} MiB")
