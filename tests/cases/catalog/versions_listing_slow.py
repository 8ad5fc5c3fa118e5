# load: timed
"""pylance's versions() over 6,000 archived versions replays the archive once for each version, and
slows other tables' latest reads.
"""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
from support.harness import Cluster, attempt, finish

# The two settings only shorten the wait until the versions have left memory, which is 125 s by default.
with Cluster("--cache-set", "history_s=3", "--catalog-set", "transaction_lifetime_s=10") as c:
    db = c.connect()
    table, other = (
        db.create_table(name, pa.table({"id": np.arange(1000)}), primary_key="id")
        for name in ("t", "other")
    )
    with ThreadPoolExecutor(400) as pool:
        list(
            pool.map(
                lambda i: table.upsert(pa.table({"id": [i % 1000]})),
                range(int(os.environ.get("VERSIONS", 6000))),
            )
        )
    time.sleep(25)
    _, rest_s = attempt(lambda: c.post("/v1/table/t/version/list", {}).raise_for_status())
    code = "import pennon, time; d = pennon.connect().open_table('t').snapshot().to_lance(); s = time.time(); d.versions(); print(time.time() - s)"
    client = subprocess.Popen(
        [sys.executable, "-c", code],
        env={**os.environ, "PENNON_URL": c.url, "PENNON_API_KEY": c.key},
        stdout=subprocess.PIPE,
        text=True,
    )
    c.children.append(client)
    latencies, end = [], time.time() + 100
    while client.poll() is None and time.time() < end:
        latencies.append(attempt(lambda: other.get([1]))[1])
        time.sleep(0.01)
    seconds = float(client.stdout.read()) if client.poll() == 0 else float("inf")
p99_ms = 1000 * np.percentile(latencies, 99)
finish(
    seconds < 15 and p99_ms < 50,
    "versions() within 15 s, and another table's get p99 under 50 ms",
    f"versions(): {seconds:.0f} s (inf: over 100 s); REST version/list: {rest_s:.2f} s; the other table's get p99: {p99_ms:.0f} ms",
)
