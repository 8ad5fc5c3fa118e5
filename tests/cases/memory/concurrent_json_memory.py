# load: heavy
"""The trees that Lance builds for a JSON value take about 100 bytes for each element, and no
reservation covers them.
"""

import json
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from support.harness import FAST_STORE, MIB, Cluster, PeakRss, attempt, exit_case

polygon = json.dumps(
    [[index % 10, 1] for index in range(300_000)], separators=(",", ":")
)  # 1.8 MB.
rows = pa.table({"shape": pa.array([polygon], pa.json_())})
with Cluster(
    "--cache-nodes", 1, "--catalog-nodes", 1, "--memory-bytes", 512 * MIB, *FAST_STORE
) as cluster:
    table = cluster.connect().create_table("t", rows.schema)
    with PeakRss(cluster.caches) as peak, ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda _: attempt(lambda: table.append(rows)), range(16)))
print(
    f"expected RSS within 512 MiB for 16 concurrent appends of a 1.8 MB JSON value; got {peak.mib} MiB"
)
exit_case(has_failed=not (peak.mib <= 512))
