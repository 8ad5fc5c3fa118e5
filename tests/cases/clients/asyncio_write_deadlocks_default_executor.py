"""Asyncio writes of a large table, and `to_lance()`, deadlock if the default executor's threads wait for them.

Both need a thread of that executor. --control runs a single job.
"""

import asyncio

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish

import pennon

JOB_COUNT = 1 if IS_CONTROL else 100


async def count_finished_jobs(cluster):
    db = await pennon.connect_async(cluster.url, cluster.key, write_timeout_s=10)
    rows = pa.table({"id": range(3_000_000)})
    table = await db.create_table("t", rows.schema, "id")
    loop, snapshot = asyncio.get_running_loop(), await table.snapshot()

    def run_job(index):
        # The timeout only lets the process exit.
        asyncio.run_coroutine_threadsafe(table.append(rows.slice(index, 1)), loop).result(45)
        asyncio.run_coroutine_threadsafe(snapshot.to_lance(), loop).result(45)

    jobs = [asyncio.create_task(asyncio.to_thread(run_job, index)) for index in range(JOB_COUNT)]
    finished_jobs, _ = await asyncio.wait(jobs, timeout=40)
    return len([job.result() for job in finished_jobs])


with Cluster(*SMALL_CLUSTER) as cluster:
    finished_count = asyncio.run(count_finished_jobs(cluster))
    finish(finished_count == JOB_COUNT, f"{JOB_COUNT} jobs finish", f"{finished_count} in 40 s")
