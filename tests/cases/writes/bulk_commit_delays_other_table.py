# expected-failure: race
# load: heavy
"""A commit of 126 MB of keys is one entry of the catalog's log. The commits of another table wait
until it is replicated and applied, for over a second.
"""

from concurrent.futures import ThreadPoolExecutor

from support.bulk_loads import generate_keys
from support.harness import IS_CONTROL, Cluster, attempt, finish

MAX_SLOWDOWN_FACTOR = 5

keys = generate_keys(35_000 if IS_CONTROL else 3_500_000, 36)
settings = ["--cache-nodes", 1, f"--cache-set=memory_bytes={4 << 30}"]
with Cluster(*settings) as cluster, ThreadPoolExecutor(1) as pool:
    bulk_table = cluster.connect().create_table("bulk", [{"id": "a"}], primary_key="id")
    other_table = cluster.connect().create_table("other", [{"id": 0}])

    def measure_append_s():
        return attempt(lambda: other_table.append([{"id": 1}]))[1]

    idle_duration_s = max(measure_append_s() for _ in range(30))
    deletion, duration_s = pool.submit(bulk_table.delete, keys=keys), 0
    while not deletion.done():
        duration_s = max(duration_s, measure_append_s())
    deletion.result()
    finish(
        duration_s < MAX_SLOWDOWN_FACTOR * idle_duration_s,
        f"appends within {MAX_SLOWDOWN_FACTOR} times {idle_duration_s:.2f} s",
        f"{duration_s:.2f} s",
    )
