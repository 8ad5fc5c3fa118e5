# load: heavy
"""4,000 agents each describe one tagged version once (`to_lance` and `count_rows` take the same
path). Commits to every other table then time out. `--control` describes the head. `--defaults` does
not shorten the history in memory.
"""

import asyncio
import os
import random
import sys
import threading
import time

import pyarrow as pa
from support.harness import IS_CONTROL, Cluster, attempt, finish

import pennon

AGENT_COUNT, HISTORY_S = (
    int(os.environ.get("AGENT_COUNT", 4000)),
    125 if "--defaults" in sys.argv else 15,
)
SETTINGS = (
    []
    if "--defaults" in sys.argv
    else ["--catalog-set", "transaction_lifetime_s=15", "--cache-set", "history_s=15"]
)


async def write_versions(cluster):
    database = await pennon.connect_async(cluster.url, api_key=cluster.key)
    table = await database.create_table(
        "t", pa.table({"id": range(100_000), "value": range(100_000)}), primary_key="id"
    )

    async def upsert_rows():
        for value in range(30):
            await table.upsert(
                [{"id": key, "value": value} for key in random.sample(range(100_000), 5)]
            )

    object_count = sum(
        cluster.metric(node, "pennon_archive_objects_total") for node in cluster.catalogs
    )
    while object_count == sum(
        cluster.metric(node, "pennon_archive_objects_total") for node in cluster.catalogs
    ):
        await asyncio.sleep(0.1)  # The commits then share one archive interval.
    await asyncio.gather(*[upsert_rows() for _ in range(200)])
    return (await table.snapshot()).version - 100


async def describe_version(cluster, version):
    tables = [
        await (await pennon.connect_async(cluster.url, api_key=cluster.key)).open_table("t")
        for _ in range(6)
    ]
    snapshots = [await table.snapshot(version) for table in tables]
    await asyncio.gather(
        *[snapshots[index % 6].describe() for index in range(AGENT_COUNT)], return_exceptions=True
    )


with Cluster(*SETTINGS) as cluster:
    version = asyncio.run(write_versions(cluster))
    cluster.post(
        "/v1/table/t/tags/create", {"tag": "release", "version": version}
    ).raise_for_status()
    time.sleep(HISTORY_S + 4)
    other_table = cluster.connect().create_table("other", [{"id": 1}], primary_key="id")
    agents = threading.Thread(
        target=asyncio.run, args=[describe_version(cluster, None if IS_CONTROL else version)]
    )
    agents.start()
    commits = []
    while agents.is_alive() or not commits:
        commits.append(attempt(lambda: other_table.upsert([{"id": 1}])))

result, duration_s = max(commits, key=lambda commit: commit[1])
finish(
    duration_s < 5,
    "each commit to another table takes under 5 s",
    f"the slowest took {duration_s:.1f} s: {result!r}",
)
