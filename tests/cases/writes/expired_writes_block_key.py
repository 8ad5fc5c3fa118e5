"""A client sends 2,500 updates of one row at once, and all its calls have returned after 60 s. The
node keeps the abandoned writes queued. Once their ids have expired, each holds the key for 5 s of
retries, so the row admits no write for tens of minutes. The control sends 250.
"""

import asyncio
import sys
import time

from support.harness import IS_CONTROL, Cluster, attempt, finish

import pennon

UPDATE_COUNT = 250 if IS_CONTROL else 2500
PROBE_TIMES_S = [130, 300, 600] if "--long" in sys.argv else [130]


async def write_after_burst(cluster):
    table = cluster.connect(write_timeout_s=20).create_table(
        "memories", [{"id": 7, "count": 0, "text": "text"}], "id"
    )
    async_table = await (await pennon.connect_async(cluster.url, api_key=cluster.key)).open_table(
        "memories"
    )
    started_at = time.time()
    updates = [async_table.update([{"id": 7, "count": count}]) for count in range(UPDATE_COUNT)]
    failure_count = sum(
        isinstance(result, Exception)
        for result in await asyncio.gather(*updates, return_exceptions=True)
    )
    print(
        f"{time.time() - started_at:.0f} s: every call has returned, {failure_count} with an error",
        flush=True,
    )
    for probe_time_s in PROBE_TIMES_S:
        await asyncio.sleep(started_at + probe_time_s - time.time() if failure_count else 0)
        result, elapsed_s = await asyncio.to_thread(
            attempt, lambda: table.upsert([{"id": 7, "count": -1, "text": "new"}])
        )
        print(
            f"{probe_time_s} s: version {table.snapshot().version}, upsert after {elapsed_s:.1f} s: {result!r:.60}",
            flush=True,
        )
    return result


with Cluster() as cluster:
    result = asyncio.run(write_after_burst(cluster))
    finish(not isinstance(result, Exception), "the only write in flight lands", repr(result)[:60])
