"""The cache nodes are cut off from the catalog for 40 s. The commits that land when they reconnect
get timestamps from the start of the outage, so with `retention_s=30` the versions that they replace
expire at once. `--control` leaves out the partition.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support.harness import IS_CONTROL, finish
from support.network import RESET, RestError, start_cluster

with start_cluster() as cluster:
    database = cluster.api.connect()
    tables = [
        database.create_table(f"t{index}", [{"id": 1}], primary_key="id", retention_s=30)
        for index in range(12)
    ]
    versions = [table.append([{"id": 2}]).version for table in tables]
    if not IS_CONTROL:
        cluster.cut(cluster.voters, cluster.caches, RESET)
        time.sleep(38)
    with ThreadPoolExecutor(len(tables)) as executor:
        commits = executor.map(lambda table: (table.delete(keys=[2]), time.time()), tables)
        time.sleep(2)
        cluster.heal()
        commit_times = [commit_time for _, commit_time in commits]
    time.sleep(1)
    lag_s = max(
        commit_time - table.list_versions()[0].timestamp_ms / 1000
        for table, commit_time in zip(tables, commit_times, strict=False)
    )
    errors = []
    for index, version in enumerate(versions):
        try:
            cluster.api.post(f"t{index}/tags/create", {"tag": "before", "version": version})
        except RestError as error:
            errors.append(str(error))
    age_s = time.time() - min(commit_times)

finish(
    not errors,
    "each version is retained for 30 s after its replacement",
    f"{len(errors)} of 12 had expired after {age_s:.1f} s; timestamps lag by up to {lag_s:.1f} s; {errors[:1]}",
)
