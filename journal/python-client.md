# The Python client's overhead

## Problem

The Python client should add under 100 µs to a take of 10 rows.
`python/benchmarks/take_overhead.py` alternates the Rust client, the synchronous API and the asyncio
API on one local cluster. Each figure is the median over 9 rounds of the added microseconds, for
each run, on a shared 32-core VM. The Rust take was 118 to 138 µs. The last row was measured under a
higher load than the others, and its step does not change the asyncio path.

| Step | Synchronous | asyncio |
|---|---|---|
| A multi-thread runtime for both | 84, 89 | 151, 201 |
| asyncio: the event loop's thread sends a fetch itself | 72, 88 | 105, 121 |
| Synchronous: the waiting thread runs the runtime | 38, 47, 66 | 124, 171, 267 |

The first guess was that Arrow conversion was the cost. It is 14 µs: 2 for the row ids, 1 to build
the call and 11 to hand the batch to pyarrow. The rest was two thread wake-ups, of a worker by
epoll and of the caller by the worker.

So synchronous calls use a current-thread runtime, which whichever thread is waiting runs. It then
reads its own reply, as the Rust client does. That has two costs. A background thread must run the
runtime for 1 ms in every 50 so that leases are renewed between calls. And a long conversion would
stall other threads' replies, so conversions over 1 MiB move to a blocking thread.

On an idle machine the last row was later 48 and 179 µs. The asyncio API still has both wake-ups, and misses the target. Removing them needs the event loop
to poll tokio's epoll descriptor, which tokio does not expose. Results reach the loop through a
socket pair and a queue, not `call_soon_threadsafe`, so that no Rust thread takes the GIL: it would
wait behind busy Python threads while holding up every other reply.

## One implementation of both APIs

`_sync.py` repeated every method of `_asyncio.py`, and the two had begun to differ. Now a native call is awaitable, and on a synchronous connection
awaiting it blocks. Each synchronous method is one line that runs the coroutine to its end, and a `ParamSpec` carries its types.
Generating the file from the other was not built: it needs a build step, and leaves both copies in the tree.

## A silent truncation

`pyarrow.array([9.5], pyarrow.int64())` returns 9. With the table's types applied to lists of dicts,
`delete(keys=[1.5])` deleted key 1. Integer columns are now also checked with a safe cast.
