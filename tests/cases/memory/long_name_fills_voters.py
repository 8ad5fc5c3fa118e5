# load: heavy
"""A write key calls create_table 12 times with a namespace component of 32 MiB (the limit is 255
bytes). Each call is refused, but only after the name is in the Raft log, and every voter keeps the
error that quotes it for 120 s. `--control` uses a component of 255 bytes.
"""

import threading
import time

import pyarrow as pa
from support.harness import (
    FAST_STORE,
    IS_CONTROL,
    MIB,
    Cluster,
    PeakRss,
    attempt,
    create_key,
    finish,
)

MAX_VOTER_MIB = 256

with (
    Cluster(*FAST_STORE, "--cache-nodes", 1) as cluster,
    PeakRss(cluster.catalogs, kill_mib=2048) as peak,
):
    database = cluster.connect(create_key(cluster, "tenant", "write"), write_timeout_s=10)
    other_table, durations_s, is_done = (
        cluster.connect().create_table("other", pa.table({"id": [0]})),
        [],
        threading.Event(),
    )

    def append_rows():
        while not is_done.wait(0.05):
            durations_s.append(attempt(lambda: other_table.append([{"id": 1}]))[1])

    thread = threading.Thread(target=append_rows)
    thread.start()
    name = f"tenant${'x' * (255 if IS_CONTROL else 32 * MIB)}$t"
    outcomes = {
        type(attempt(lambda: database.create_table(name, pa.table({"id": [1]})))[0]).__name__
        for _ in range(12)
    }
    time.sleep(1)
    is_done.set(), thread.join()
finish(
    peak.mib <= MAX_VOTER_MIB,
    f"refused names leave each voter within {MAX_VOTER_MIB} MiB",
    f"peak {peak.mib} MiB; outcomes: {outcomes}; the slowest append to another table took {max(durations_s):.1f} s",
)
