# load: heavy
"""A table with 5,000 fragments and 730 tags is registered after Lance's own cleanup. The leader
grows to over 3 GiB and is deposed, commits to other tables stall, and the table is not registered.
With --control there is no cleanup, so the same versions are consecutive and travel as deltas.
"""

import threading
import time

import pyarrow as pa
from support.harness import (
    FAST_STORE,
    IS_CONTROL,
    Cluster,
    PeakRss,
    attempt,
    call_route,
    finish,
    format_result,
)
from support.lance_clients import Bucket

LOCATION, FRAGMENT_COUNT, TAG_COUNT = "existing/t.lance", 5000, 730
results, stop_event = [], threading.Event()


def write_other_table():
    while not stop_event.wait(0.05):
        results.append(attempt(lambda: other_table.upsert([{"id": 1}])))


with Cluster("--catalog-nodes", 3, "--cache-nodes", 1, *FAST_STORE) as cluster:
    bucket = Bucket(cluster)
    dataset = bucket.write_dataset(
        pa.table({"id": range(FRAGMENT_COUNT)}), LOCATION, max_rows_per_file=1
    )
    for index in range(TAG_COUNT + 2):
        dataset.insert(pa.table({"id": [FRAGMENT_COUNT + index]}))
        if index < TAG_COUNT:
            dataset.tags.create(f"day-{index}", dataset.version)
    if not IS_CONTROL:
        dataset.cleanup_old_versions(retain_versions=1, error_if_tagged_old_versions=False)
    other_table = cluster.connect().create_table("other", [{"id": 1}], primary_key="id")
    writer = threading.Thread(target=write_other_table)
    writer.start()
    with PeakRss(cluster.catalogs, kill_mib=6000) as peak_rss:
        result, duration_s = attempt(
            lambda: call_route(cluster, "register", {"location": LOCATION})
        )
        time.sleep(20)
        stop_event.set()
        writer.join()
    election_count = (
        sum(cluster.log(node).count("started to lead") for node in cluster.catalogs) - 1
    )
stall_s, error_count = (
    max(seconds for _, seconds in results),
    sum(isinstance(each, Exception) for each, _ in results),
)
finish(
    peak_rss.mib < 1024 and not election_count and not error_count,
    "the call succeeds or is refused, with voters under 1 GiB and no election",
    f"after {duration_s:.0f} s: {format_result(result)}; a voter reached {peak_rss.mib} MiB; {election_count} elections; "
    f"a commit to another table took {stall_s:.1f} s, and {error_count} failed",
)
