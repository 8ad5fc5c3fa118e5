# Connections that any RPC thread can run

**Problem.** A connection was a task of one thread's runtime, and its socket was in that runtime's epoll set. When the thread
had no core, all its connections waited, although other threads slept. Moving them had [failed](fetch-threads.md#threads-that-share-a-core):
a whole backlog landed on one thread.

## Options

| Option | Result |
|---|---|
| One epoll set and one queue for all threads | Not built. Threads that wait for their sockets would all wake for each request, so light load would need a second design. A pass would also no longer show the queueing delay, on which shedding and the pacing of refills rely |
| Tokio's shared runtime, with workers that sleep between polls | Not built: its thread count is fixed, and only one worker at a time polls the sockets |
| **An executor for each thread, which others can poll** | Chosen |

Each thread keeps its own epoll set and ready queue, nested in its runtime as one task. A polling thread that has run out of work
looks at when each other thread last did. After two poll intervals it collects that thread's events and runs 16 of its tasks at a
time. Nothing moves, so the help ends with the stall, and it is spread over all threads that have time. A pass is still one turn of the
runtime, so the probe of shedding and the batches of disk reads are unchanged. The task that hands a barrier's result to a thread's
fetches is on the executor too.

A stalled thread still holds the request that it is running, the other requests of that connection, and the disk reads in its io_uring.
Threads that do not poll neither help nor are helped: an idle one cannot be told from a stalled one. The catalog keeps Tokio's tasks,
since its sessions need a shared runtime.

The queue also names the next connection, whose state is prefetched during the current request. Replies use `sendmsg`, and a wake-up reads one shared
flag where it locked a cancellation token.

## Results

Clusters of the old and the new build ran side by side on one 32-core VM, for 6 s, once for each row. Each had three nodes, 250,000 rows, 12,000 connections
and one commit for 50 fetches, and `perf` was attached. The old build is 7d8f85c4. The new one also has [the table barrier](read-barrier.md#waiting-for-one-table),
[the L2 prefetch](fetch-hit-path.md#prefetching-into-l2) and other work on the catalog, so the executor's own share is not known.

| Load of each cluster | Build | RPC threads' cores | Fetches a CPU-second | p50 (ms) | p99 (ms) |
|---|---|---|---|---|---|
| 66,000/s, pipelined, three clusters | Old | 4.30 | 10,408 | 14.4 | 186 |
| | New | 4.00 | 10,829 | 7.3 | 87 |
| | New, polling every 2 ms | 3.90 | 10,988 | 8.3 | 95 |
| 75,000/s, not pipelined, two clusters | Old | 5.79 | 9,548 | 5.4 | 116 |
| | New | 5.30 | 10,072 | 4.6 | 60 |

25 to 28 cores were busy, 4 to 6 RPC threads of each cluster waited for one, and the generators were late too. So no run passes, and they show only
that the tail halves when cores are short. Without pipelining, the samples of the event loop fell from 31% to 24% of those of the kernel's
network code. With pipelining they did not change. The poll interval stays at 1 ms.

On an idle machine, e8ceda9b and the commit before these changes, a020a539, were then timed alternately, three times each and without link-time optimization.
Each run is 15 s of `hubline.toml` with no event. e8ceda9b also has the table barrier and the prefetch.

| | a020a539 | e8ceda9b |
|---|---|---|
| Pipelined: fetches a CPU-second | 15,991, 19,015, 16,727 | 18,143, 15,569, 17,831 |
| p99, ms | 9.9, 7.9, 9.7 | 7.6, 9.8, 7.8 |
| Commit p99, ms | 118, 134, 132 | 117, 154, **692**, which fails and is not traced |
| Not pipelined, beside six busy threads: fetches answered a second | 181,702, 167,009, 176,516 | 199,770, 191,786, 198,083 |
| Its p99, ms | Infinite in all three | 79, infinite, 356 |
| Its fetches a CPU-second | 12,630, 11,841, 12,503 | 13,991, 13,162, 13,528 |
| 5,000 fetches/s from two workers: p99 of `latest`, ms | 1.72, 1.90, 1.70 | 1.76, 2.22, 1.87 |
| Seconds that the machine waited for its host's CPUs | 6, 13, 18 | 16, 89, 10 |

With pipelining the difference is inside the spread, so no gain is shown. Beside busy threads the service answers 12% more, and every run of both commits fails, with 29 busy cores and a late
generator. At light load nothing changed. The 3.2 ms that one worker had measured there was mostly its own polling.
