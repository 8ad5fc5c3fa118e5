# needs: cluster
# load: heavy
"""16 asyncio tasks increment one counter with the retry loop of docs/writes.md, which promises
oldest first. With one connection for each task they take turns. With one shared connection they
should too.
"""

import asyncio
import time

from support.harness import exit_case

import pennon

TASK_COUNT, DURATION_S = 16, 12


async def measure_longest_increment_s(tables):
    deadline, durations_s, commit_counts = time.monotonic() + DURATION_S, [], [0] * len(tables)

    async def run_writer(index, table):
        while (start := time.monotonic()) < deadline:
            while True:
                snapshot = await table.snapshot()
                count = (await snapshot.get(keys=[7]))["count"][0].as_py()
                try:
                    await snapshot.upsert([{"id": 7, "count": count + 1}])
                    break
                except pennon.ConflictError:
                    continue
            durations_s.append(time.monotonic() - start)
            commit_counts[index] += 1

    await asyncio.gather(*(run_writer(index, table) for index, table in enumerate(tables)))
    print("commits of each task:", sorted(commit_counts))
    return max(durations_s)


async def compare_connections():
    table = await (await pennon.connect_async()).create_table(
        "counters", [{"id": 7, "count": 0}], primary_key="id"
    )
    separate_tables = [
        await (await pennon.connect_async()).open_table("counters") for _ in range(TASK_COUNT)
    ]
    return await measure_longest_increment_s(separate_tables), await measure_longest_increment_s(
        [table] * TASK_COUNT
    )


separate_s, shared_s = asyncio.run(compare_connections())
print(
    f"expected the longest increment on a shared connection to take under {2 * separate_s:.1f} s "
    f"(twice that on separate connections), got {shared_s:.1f} s"
)
exit_case(has_failed=shared_s >= 2 * separate_s)
