# needs: cluster
"""AsyncTable.append gets a RecordBatchReader that blocks 0.4 s for each of 5 batches. Other tasks
must keep running.
"""

import asyncio
import time

import pyarrow as pa
from support.harness import exit_case

import pennon

SCHEMA, MAX_STALL_S = pa.schema([("id", pa.int64())]), 0.2


def generate_batches(batches):
    for batch in batches:
        time.sleep(0.4)  # Releases the GIL, as a file read or an embedding request does.
        yield batch


async def measure_longest_stall_s():
    table = await (await pennon.connect_async()).create_table("memories", SCHEMA, primary_key="id")
    batches = [pa.record_batch([pa.array([key])], schema=SCHEMA) for key in range(5)]
    append = asyncio.create_task(
        table.append(pa.RecordBatchReader.from_batches(SCHEMA, generate_batches(batches)))
    )
    longest_stall_s = 0
    while not append.done():
        start = time.monotonic()
        await asyncio.sleep(0.005)
        longest_stall_s = max(longest_stall_s, time.monotonic() - start)
    await append
    return longest_stall_s


stall_s = asyncio.run(measure_longest_stall_s())
print(f"expected the event loop to stall for under {MAX_STALL_S} s, got {stall_s:.2f} s")
exit_case(has_failed=stall_s >= MAX_STALL_S)
