"""A process that exits after cancelling asyncio writes of NumPy-backed rows must exit with code 0."""

import collections
import subprocess
import sys

from support.harness import FAST_STORE, Cluster, exit_case

RUN_COUNT = 15
PROGRAM = """
import asyncio, sys
import numpy, pandas, pennon

async def main():
    table = await (await pennon.connect_async(*sys.argv[1:])).open_table("scores")
    frames = [pandas.DataFrame({"id": numpy.arange(10) + 10 * index, "score": 0.5}) for index in range(100)]
    tasks = [asyncio.create_task(table.upsert(frame)) for frame in frames]
    await asyncio.sleep(0)  # asyncio.run cancels the pending tasks when main returns.

asyncio.run(main())
"""

with Cluster("--catalog-nodes", 1, "--cache-nodes", 1, *FAST_STORE) as cluster:
    cluster.connect().create_table("scores", [{"id": 0, "score": 0.0}], primary_key="id")
    command = [sys.executable, "-c", PROGRAM, cluster.url, cluster.key]
    results = [
        subprocess.run(command, capture_output=True, text=True, timeout=60)
        for _ in range(RUN_COUNT)
    ]

exit_codes = collections.Counter(result.returncode for result in results)
print({result.stderr.splitlines()[0] for result in results if result.stderr})
print(f"expected exit code 0 in {RUN_COUNT} runs, got the counts {dict(exit_codes)}")
exit_case(has_failed=set(exit_codes) != {0})
