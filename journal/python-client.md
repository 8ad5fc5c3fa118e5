# The Python client's overhead

## Problem

The Python client should add under 100 µs to a take of 10 rows.
A benchmark, since replaced, alternated the Rust client, the synchronous API and the asyncio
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

On an idle machine the last row was later 48 and 179 µs. The asyncio API then still had both wake-ups. Results of other threads reach the loop through a
socket pair and a queue, not `call_soon_threadsafe`, so that no Rust thread takes the GIL: it would
wait behind busy Python threads while holding up every other reply.

## CPU time against redis-py

The goal is twice the fetches per CPU-second of redis-py with hiredis on Valkey. `benchmarks/python_client.py` ran for 10 rows of 4 KB, alternately with
the package of 3ec456d5, on a VM that ran nothing else. Its speed varied twofold between runs, so these are ratios to the peer in the same run.

| Mode | `take` before | `take` after | `get` before | `get` after |
|---|---|---|---|---|
| One thread | 1.14, 1.86, 0.96 | 1.33, 1.32, 1.21 | 0.66, 0.90, 0.45 | 1.28, 1.25, 1.35 |
| One asyncio task | 0.79, 0.83, 0.73 | 0.97, 1.26, 1.16 | 0.50, 0.60, 0.33 | 0.72, 1.21, 1.18 |
| 64 tasks | 0.97, 1.57, 1.03 | 2.07, 2.42, 3.58 | 0.52, 0.87, 0.61 | 2.55, 2.38, 3.48 |
| 8 threads | 1.53, 1.30, 1.14 | 3.37, 7.31, 3.05 | 0.62, 0.48, 0.48 | 3.45, 6.73, 3.08 |

One run on another idle machine, before the last three steps below, gave 1.19 for one thread, 1.26 for one task, 3.93 for 64 tasks and 4.32 for 8 threads.

The steps were measured on a busy machine, where counts are more exact than times.

| Step | Its own effect |
|---|---|
| Keys that are plain `int`, `str` or `bytes` values are encoded without an Arrow array | `get` cost 1.7 to 2.1 times a `take` from one thread, and now costs the same |
| The event loop runs the runtime. A second selector watches the same sockets, since tokio does not expose its own | Context switches for a fetch: 3.9 to 0.9 with one task, and 2.2 to 0.0 with 64 |
| A thread that finds another one running the runtime spawns a task and sleeps | None: 4 to 12 switches, as before. I had blamed tokio's hand-over of its scheduler. The cause is pyarrow, which releases the GIL in `_import_from_c` and in `from_batches` |
| Those threads are woken one at a time, and their next fetches are sent together | 4.2 and 5.0 switches to 2.0, and 199 and 227 µs to 104 and 145 |
| pyarrow's schema is cached | Under 1 µs in the import, which I had expected to halve. It also saves the export |
| Freed blocks of over 512 KiB are reused | For 1,000 rows of 4 KB, 785 page faults to 64 and 80, and 9.0 and 10.1 ms to 6.1 and 7.0. For 50 MB, 158 and 202 ms to 98 and 101 |
| A fetch of over 2 MiB has its own hedge delay | It was hedged after 6 ms, and received twice. With the step before, 4.8 and 6.3 ms to 3.8. A reply that takes over 100 ms is still hedged |
| Columns without nested values are decoded into one allocation, and exported without arrow-rs arrays | The best round of a `take` from one thread: 40, 46 and 45 µs to 34, 38 and 35, with the peer at 51 to 53. It came after the table above, and is a second decoder for those types |

Only one event loop of a process runs the runtime, since a reply would wake every loop that watches the sockets. Writes, large fetches and other
loops use the background thread, and while it runs, it reads all replies. A queued thread waits at most 1 to 2 ms for one that cannot get the GIL: without that
limit, each would wait for a switch interval in turn beside a busy thread. mimalloc was not tried: its default build needs static thread-local storage, which
can fail in a module that is loaded late, and pyarrow brings another copy.

With all steps, one run of `get` on a busy machine gave these ratios for 1, 10 and 1,000 rows:

| Rows of | One thread | With TLS | 64 tasks | With TLS |
|---|---|---|---|---|
| 200 B | 0.78, 0.83, 2.38 | 0.77, 0.79, 4.03 | 3.71, 3.92, 5.87 | 2.76, 4.86, 4.15 |
| 4 KB | 1.18, 2.11, 0.58 | 0.98, 1.06, 1.12 | 3.68, 2.74, 2.05 | 5.92, 3.04, 2.45 |
| 50 KB | 1.43, 1.00, 0.56 | 1.21, 2.55, 1.00 | 3.93, 1.61 | 3.80, 3.77 |

The worst gap is now one thread's reply of several MB. It was not profiled again. Such a reply is received whole and then decoded on another thread, so both copies
probably miss the CPU's cache. Decoding each frame as it arrives would avoid that. A single asyncio task still takes 2.7 times the CPU of a synchronous call.

### What remains for one thread

In three interleaved runs the medians were 77 to 101 µs for redis-py, 55 to 78 for `take`, and 13 to 16 for a bare `send` and `recv_into` of the same bytes.

| Part of a `take`, by `perf` | Share | Avoidable |
|---|---|---|
| `send`, `epoll_wait` and `recv` | 41% | One `epoll_wait` without a timeout, which tokio adds |
| pyarrow's import of the table | 12% | No. C++ symbols of libarrow would avoid the wrappers, and have no stable ABI |
| Copying the rows to columns, and checking UTF-8 | 4% | No |
| Building and exporting arrow-rs arrays | 9% | Yes, and since removed for flat columns |
| Python, the call, routing, timers and freeing the result | 34% | Perhaps half |

The fixed parts are 57%, so the ratio could rise from 1.3 to about 2.2 at most, and less on an idle VM, where both clients pay more to wake a halted CPU. The goal is missed here. For one row the fixed cost of a table decides, and the ratio is 0.5 to 1.0.
An HTTP `take` costs 230 to 370 µs for up to 10 small rows in most runs, and no code of Pennon runs in that client.

## One implementation of both APIs

`_sync.py` repeated every method of `_asyncio.py`, and the two had begun to differ. Now a native call is awaitable, and on a synchronous connection
awaiting it blocks. Each synchronous method is one line that runs the coroutine to its end, and a `ParamSpec` carries its types.
Generating the file from the other was not built: it needs a build step, and leaves both copies in the tree.

## A silent truncation

`pyarrow.array([9.5], pyarrow.int64())` returns 9. With the table's types applied to lists of dicts,
`delete(keys=[1.5])` deleted key 1. Integer columns are now also checked with a safe cast.

## Huge pages, and HTTP

New blocks of 4 MiB or more ask for huge pages. For 1,000 rows of 50 KB, three alternating runs went from 34.8, 38.6 and 40.6 ms to 29.0, 26.7 and 25.7. Rows of 4 KB did not change.
One run from one thread on 8 idle cores of a busy VM then gave these ratios to redis-py, for 1, 10 and 1,000 rows:

| Rows of | `take` | With TLS | HTTP `take` | With TLS |
|---|---|---|---|---|
| 200 B | 1.22, 1.52, 4.33 | 1.47, 1.56, 4.09 | 0.36, 0.43, 2.16 | 0.41, 0.50, 2.15 |
| 4 KB | 1.37, 1.35, 1.59 | 1.31, 1.61, 1.60 | 0.40, 0.42, 0.85 | 0.36, 0.55, 0.98 |
| 50 KB | 1.33, 1.00, 1.60 | 1.54, 1.94, 0.63 | 0.37, 0.49, 0.60 | 0.53, 0.79, 0.86 |

The goal of 2 is still missed. A small `take` is 36% kernel, 28% native module, 16% Python and 8% pyarrow, with no function of the module over 1%. A blocking socket
outside Tokio might save a quarter, but would repeat the client's routing, hedging and health checks. It was not built.

An HTTP `take` by name cost the service 564 µs against 55 on the binary transport, with a read barrier on two further threads. One of the latest version passed two barriers in sequence, and now passes one, which was not timed.
The benchmark now sends `table_id`, so its pinned `take` passes none.

## The limits of one thread and of HTTP

Microseconds of the process's CPU time for 10 rows of 4 KB, as medians of nine alternating rounds, in three runs on 8 cores of a busy VM:

| Client | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| redis-py | 108 | 128 | 154 |
| `take` | 91 | 82 | 121 |
| A bare `send` and `recv_into` of the same bytes | 33 | 42 | 42 |
| That, and `Table.from_batches` of a batch that exists | 39 | 45 | 48 |
| HTTP `take` with `http.client` | 283 | 263 | 298 |
| The same request on a bare socket, with its Arrow stream read by pyarrow | 92 | 105 | 140 |
| The same, unread | 35 | 42 | 44 |

Twice redis-py allows 54 to 77 µs. That leaves 15 to 29 for the call, routing, decoding and pyarrow's import, which take 37 to 73. Of a `take`'s samples, the kernel has 44%, the native module 24%, Python 14%, libc 10% and
pyarrow 6%. Tokio is 6 of those 24 and the transport 2, so a blocking socket outside Tokio would save about a tenth, and not the quarter estimated above.

Two thirds to a half of an HTTP `take` is `http.client`, and most of the rest is pyarrow's stream reader. With a free HTTP library it would cost what redis-py does. No change of the server can reach the goal there.
