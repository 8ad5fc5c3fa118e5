# expected-failure: race
# load: timed
"""The rate of pinned fetches of narrow rows on disk rises from 6,000 to 48,000 a second. The planner
moves tables and gives the hot ones a third copy, so each hot row needs the RAM of three nodes, and
the disks get several times the reads. `--control` pauses the voters, so that the placement stays.
"""

import time

import numpy as np
from support.harness import IS_CONTROL, finish
from support.placement import BenchRun, pause_nodes, start_cluster, sum_metric

RISE_START_S, RISE_DURATION_S = 4, 14
WORKLOAD = f"""seed = 41
warmup_s = 5
duration_s = {RISE_START_S + RISE_DURATION_S + 1}
data = {{tables = 100, rows = 8_000_000, vector_dims = 1, text_bytes = 4, metadata_bytes = 0, rows_per_fragment = 131_072}}
read = {{rate = 6000, connections = 100, version = 0, drift_rate = 0.001}}
write = {{rate = 0}}
cache = {{ram_ratio = 240, disk_ratio = 160}}
[[event]]
at_s = {RISE_START_S}
duration_s = {RISE_DURATION_S}
action = "read_rate"
value = 8
"""
NAMES = ["fetches_total", "cache_disk_records_total", "refused_fetches_total"]


def read_counters():
    return np.array([sum_metric(cluster.caches, name) for name in NAMES])


with start_cluster(node_count=6, disk_mib=256, memory_mib=192) as cluster:
    bench = BenchRun(cluster, WORKLOAD, "--workers", 4)
    rise_at = bench.wait_for_measured_period() + RISE_START_S
    time.sleep(rise_at - time.time())
    with pause_nodes(cluster.catalogs if IS_CONTROL else []):
        time.sleep(RISE_DURATION_S - 6)
        earlier_counters = read_counters()
        time.sleep(5)
        fetch_count, record_count, refused_count = read_counters() - earlier_counters
    failed_counts = [point["failed_fetch_count"] for point in bench.wait_for_report()["series"]][
        RISE_START_S:
    ]

record_ratio = record_count / fetch_count
finish(
    record_ratio <= 0.8,
    "8 to 13 s after the rise, a fetch of 10 rows reads at most 0.8 of them from the disk",
    f"it reads {record_ratio:.2f}; the nodes refused {refused_count:.0f} of {fetch_count:.0f} fetches, and {sum(failed_counts)} failed in the rise",
)
