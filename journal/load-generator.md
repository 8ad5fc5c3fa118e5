# The load generator

## Problem

The generator must send 200,000 fetches/s over 40,000 connections from the 32 cores that also run
the service, start 99% of them within 3 ms, and check every answer, for half an hour if need be.

## Checking online

An answer at version N can depend on a commit whose acknowledgement has not arrived, or on no commit
at all if N is a compaction. Options, by reasoning and not by trial:

| Option | Why not, or why |
|---|---|
| Record everything, check afterwards | 200,000 answers/s of 10 rows are 32 MB/s of hashes |
| Check at once, and defer only mismatches | Unsound: a stale row matches a model that lacks the newer commit |
| Wait until a table's versions are contiguous | A compaction leaves a gap that no acknowledgement fills |
| **Wait for a watermark** | One time for all tables, before which every commit has an outcome. The queue is as long as the slowest commit |

All writers run in the coordinator, so acknowledgements have one clock and the watermark is a
minimum over one map. That costs 0.9 cores at 4,000 commits/s. It limits the writers to one process's
open files, so above 30 cache nodes the 300 writers share clients.

Workers on other machines keep an interval for the coordinator's clock, from round trips, and widen
it by 0.1% of the time since the last one. The checks take the lower bound for the time of sending
and the upper bound for the time of the answer. On loopback the interval was 0.42 ms wide.

## The cost of a worker

The guess was 30 µs for a fetch of 43 KB. It is 44 µs against the bare server and 57 µs through the
Rust client. The profile is flat: 63% kernel, and cache misses on sockets and connection state that
round-robin use of thousands of connections keeps cold. With the first estimate, `hubline.toml` got
12 workers at 95% load and fell behind; with batching, 11 are enough.

75,000 fetches/s, 15,000 connections, 6 workers, no writes, 4 s, one run each on a shared machine:

| Change | Server | Worker µs a fetch | Server cores | p50 ms | p99 start delay ms |
|---|---|---|---|---|---|
| None | bare | 43.5 | 2.49 | 0.24 | 0.27 |
| Priority | bare | 44.1 | 2.50 | 0.25 | 0.27 |
| Priority, polling every 250 µs | bare | 38.2 | 2.14 | 0.43 | 0.47 |
| None | Pennon | 56.3 | 4.51 | 1.29 | 33.28 |
| Priority | Pennon | 56.8 | 4.46 | 0.96 | 0.40 |
| Priority, polling every 250 µs | Pennon | 53.3 | 4.13 | 1.05 | 0.51 |

- **Polling** saves the wake-up of a sleeping worker, which on loopback the server pays for. It
  lowers every server's CPU time, the peers' too, by 7 to 14%. The first runs with it collapsed, and
  I suspected the runtime's park hook. It was other load on the machine: pinned to 8 contended
  cores, runs with and without polling collapsed alike. The report has shown the workers' wait for a
  core since then.
  The interval is now 1 ms, and the fetches of one interval share writes: see fetch-threads.md.
- **Priority** (nice -10) costs nothing on an idle machine. The 33 ms above came with other load.
- **A bitmap of written ids** in front of the model took the lookup of the expected row from 3.9% of
  a worker's time to 0.6%.
- A worker that was over 1 s late still sent every fetch, each already failed, and never caught up.
  It now counts them as failed without sending them.
- With 2 workers, `leader-pause.toml` was invalid on a loaded machine: the p99 start delay was 68 ms
  with the pause and 12 ms without. The probable cause is the burst of answers after the election. A
  workload with a leader fault now gets five times the workers.

## Making a worker cheaper

In `hubline.toml` the generator and the simulator took 9 of 32 cores, 7 of them in the workers. A
worker's profile is flat, with the kernel's copy of the answers at 16 to 18%. That stream empties the
processor's cache every millisecond, so most of the rest is cache misses.

An 8-core VM, 2 workers, 32,000 to 36,000 fetches/s with commits. Three alternating runs for each row,
with one binary for each group:

| Step | Worker µs a fetch | RPC threads' cores | p99 start delay ms | p99 ms |
|---|---|---|---|---|
| Before | 41.4, 40.7, 39.7 | | 3.9, 6.0, 3.1 | 25, 35, 20 |
| Prefetch the checked bytes and the model; no purge and no new huge page while timed; the simulator's fewer wake-ups | 39.9, 36.5, 35.9 | | 3.0, 2.7, 2.8 | 23, 19, 20 |
| Before, with later servers and fewer hedges | 34.3, 33.8, 35.2 | 2.01, 1.78, 1.96 | 1.4, 1.5, 2.1 | 9.1, 10.4, 16.9 |
| Start fetches only once for each poll interval | 30.9, 30.5, 29.6 | 1.83, 1.90, 1.73 | 2.2, 1.8, 2.0 | 12.4, 11.5, 10.2 |
| And a read buffer that grows with the awaited replies | 29.4, 30.6, 28.4 | 1.74, 1.83, 1.72 | 2.1, 2.2, 1.7 | 11.1, 12.7, 9.0 |

A busy worker polls between its sleeps too, and started the fetches that were due each time: 2.9 shared
a write, where a millisecond has 4.5 for each node. Waiting for the interval saves CPU time at both ends,
and costs about 0.5 ms of start delay, which counts in the latency. The p99 did not improve on this VM.

What failed or was left:

- **Checking an answer while it is still in the cache**, by a Tokio `event_interval` of 1 to 4. The
  worker's tasks then starve its connections, and the p99 was 500 ms or more.
- **A scheduler slice of 500 µs** in place of the raised priority. Without that priority, 0.66 workers
  waited for a core with either slice, against 0.2 with it.
- **Walking all arrivals** in each worker is 0.7% of its time with two workers. Each time is a sum of
  all earlier ones, so it stays.
- **The coordinator** takes 0.24 cores at 700 commits/s. Polling would delay the times of the
  acknowledgements, and so weaken the check of `latest`.

## A second round on the workers

On 32 cores the workers still took 6.5 cores. On an 8-core VM a fetch cost a worker 23 µs, of which the kernel had
36% and its copy 14%. The answers stream about 1 MB through a worker's core each millisecond, so whatever a fetch
touched when it started is gone from the caches when its answer arrives. The profile is about 50 single loads of
0.5% each.

The host's speed drifts by 15% between runs. So these runs have two workers, one of each build, with equal shares
of the same traffic: 20,000 fetches/s and 6,000 connections each. The table has the new worker's CPU time over the old one's.

| Steps, each with the earlier ones | Pipelined | Not pipelined |
|---|---|---|
| No boxed future for an attempt on an open connection; fewer allocations behind a channel; reused read buffers and tasks; one scheduler for fetches and connections; one hash for a row's edges; the model's last version inline | 0.87, 0.87 | 0.90 |
| Tables share equal placements and schemas; a receive window of 512 KiB | 0.84, 0.87, 0.85 | 0.89, 0.87, 0.84 |
| Against the row above: `send` for `writev` on small messages; a prefetch of each fetch's task | 0.97, 0.98, 0.97 | 0.97, 0.96, 0.98 |

The steps within a row were not measured apart. With writes off, a pipelined fetch then costs a worker 19 to 22 µs through
the Rust client, and 18 through the minimal client of the bare server.

**Fewer workers are cheaper.** At 40,000 fetches/s, one worker took 17.9 µs a fetch, two 21.3 and four 28.5 (one run each).
That is 14 µs a fetch and 140 µs for each tick, in which a worker wakes, writes to each node and reads. The RPC threads took
1.73, 1.75 and 1.88 cores, and the p99 start delay was 2.5, 2.0 and 1.7 ms. So `hubline.toml` now gets 9 workers for 11, and 12
without pipelining.

**Without pipelining** a fetch is three packets on two cold sockets. The request's `writev` is a third of a worker's time, 11 µs,
since on loopback it also runs the node's receive path. The node's `writev` runs the client's receive path and its ACK. The bare
server pays the same: its cost rises from 28 to 38 µs a fetch and its client's from 18 to 30, with three workers for two. Hedges were 0.1% of the fetches until
the machine saturated. Using a few connections in bursts would keep them warm, but separate agents cannot do that.

On 32 cores, with the first two rows, a fetch took a worker 25 µs with pipelining and 43 without, and the RPC threads
46 and 63. The run without pipelining had 24.4 busy cores and failed. Its p99 start delay was 4 ms, since a worker's next
tick was a millisecond after it had read its answers, and reading took 0.8 ms. Ticks are now on a fixed grid of 1.2 ms, which is about
what a pipelined worker had before. At 20,000 fetches/s without pipelining on the 8-core VM, the p99 start delay went from 1.85 and
1.99 ms to 1.70 and 1.66, with no clear change in CPU time.

When a node returned to 7,300 new connections, the p99 of each second stayed between 7 and 9 ms, and `connect` was under 2% of the
workers' samples. The only stall is in the second of the loss, inside the recovery window.

What showed no gain, in one or two runs of each:

| Option | Result |
|---|---|
| Reno in place of BBR | Within the drift: 20.4 and 18.8 µs a fetch against 22.3 and 17.9 |
| The executable's code in huge pages | 1.01 and 1.02 for the worker, and no change for the service |
| Freeing a connection's map of calls when it is empty, so that the next call gets a warm one | 1.00 |
| A larger receive window, for CPU time | None. It stays because hedges fell from 286 and 53 to 37 and 18, and the p99 by 0.2 to 0.5 ms: a batch of replies on a new connection had needed several polls |

## The coordinator

It took 1.1 cores for 4,000 commits/s on 32 cores, on four threads that woke 5,500 times a second. On an 8-core VM at that rate, one thread
took 0.43 and 0.44 cores, and four took 0.55 and 0.55. The writers now have their own runtime, with threads by the peak
rate. At 10,000 commits/s on one table, two threads took 1.0 cores, retries included. About half of the commits in `hubline.toml`
are a writer's first to that table, and need a lookup of its placement. That stays, since 300 separate jobs would need it too.
On 32 cores the writers' thread then took 0.54 cores.

## Thousands of clients

`--clients` gives each worker many clients, each with a handle to every table. On an 8-core VM with 600 tables, 6,000 fetches/s,
four workers and a node lost for 5 s, one run each:

| Clients | p99 ms of each second from the loss | RPC and background threads' cores |
|---|---|---|
| 4 | 8, 6, 6, 6, 6, 6, 6, 7, 6 | 0.78, 0.09 |
| 5,000 | 14, 10, 7, 6, 6, 9, 9, 8, 7 | 1.01, 0.37 |

So refreshes show, but within the limit. At 25,000 fetches/s two workers could not carry 2,500 clients each, and the run was
invalid. It has not run on separate machines.

## A valid overload run

`bench overload` did not check the start delay, so a generator that offered less than twice the capacity could pass. With three nodes of one
RPC thread on an 8-core VM, three workers fell 500 ms behind at 185,000 fetches/s. With two such nodes and four workers the capacity was 63,800. At twice
that, 108% of it was answered, the p99 was back 1 s after the end, and the p99 start delay was 2.3 ms (one run):

```sh
flags="workloads/hubline.toml --set data.rows=300000 --set data.tables=600 --set cache.ram_ratio=5 --set warmup_s=3
    --set read.connections=4000 --config cache.rpc_threads=1 --cache-nodes 2 --workers 4
    --set read.rate=50000 --set write.rate=300"
pennon bench capacity $flags --set duration_s=6 --seeds 1
pennon bench overload $flags --set duration_s=18 --capacity 63814
```

## The catalog's reserve

The bench took 96 MB and 2,500 bytes a commit from the cache for each catalog node, which used 960. With
9,000 tables and few commits, the nodes' resident memory was 128 to 194 MB, with the executable. The
reserve is now 48 MB, 8,000 bytes a table and 960 a commit. The total budget is checked as before.

## The checker's history

A starved run of `many-tables.toml` reported 5,204 stale `latest` answers and one wrong conflict decision. One commit had taken 65 s, and no answer is checked until the commits before it have ended.
The model kept 45 s of history by the time of the newest commit, so it compared those answers with a later version. It now keeps the history of every unchecked answer.
A unit test shows that false report and its absence. The run itself was not repeated, so that this was its only cause is an inference.
