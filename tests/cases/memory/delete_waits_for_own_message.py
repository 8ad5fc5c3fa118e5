# load: heavy
"""The keys of a delete take over a quarter of the pool `large`. It asks for more than its own message
leaves of that pool, and times out on an idle node, where it blocks every other bulk load meanwhile.
With --control it has fewer keys.
"""

from support.bulk_loads import generate_keys
from support.harness import (
    IS_CONTROL,
    MIB,
    SMALL_CLUSTER,
    Cluster,
    PeakRss,
    attempt,
    finish,
    format_result,
)

MEMORY_MIB = 384
keys = generate_keys(500_000 if IS_CONTROL else 1_100_000, 36)

with Cluster(*SMALL_CLUSTER, "--memory-bytes", MEMORY_MIB * MIB) as cluster:
    table = cluster.connect().create_table("t", [{"id": "a"}], primary_key="id")
    with PeakRss(cluster.caches) as peak:
        version, _ = attempt(lambda: table.delete(keys=keys).version)
finish(
    version == 2 and peak.mib <= MEMORY_MIB,
    f"version 2, and at most {MEMORY_MIB} MiB",
    f"{format_result(version)}, {peak.mib} MiB",
)
