# Threads, read barriers and overload

## One event loop for each thread

Tokio's shared runtime polls on one thread and wakes others, and a wake-up is expensive in a VM: even
with one wake-up for each request, context switches were 14% of the cache nodes' samples. So each RPC
thread has its own event loop and connections, and commits run on the worker threads. The shared runtime
remains as `rpc_threads = 0`. The two were not compared by measurement.

## Read barriers

[read-barrier.md](read-barrier.md) has the later design, which replaced the spacing below.

With half of the fetches at `latest`, saturated with one request in flight for each agent, the service
gave 13,200 fetches a CPU-second against 28,300 with pins. The catalog alone took 1.0 core for barriers
1 ms apart, about 400 µs for each round.

- The fetches of one thread wait for a barrier as one caller, so it costs one remote wake-up a thread.
  This was already in the figure above.
- A node spaces its barriers in proportion to its fetch rate, up to 3 ms at 10,000 a second (now 2). A fixed
  3 ms would slow a client that sends one request at a time. The number of waiters could not be the
  signal, because the first change hides it.

On `miss-storm.toml` the catalog fell from 0.62 to 0.23 cores, with its worker threads also reduced from
4 to 1. Fetch p99 is 5.5 ms.

## Hubline on one machine

At commit 5f2e515 the machine was CPU-bound: 159,000 of 200,000 fetches/s were answered, and the
service and the generator took 13 cores each. Copying rows was a small part. At 160,000/s an RPC thread
spent 54 µs on a fetch, 31 of them in the kernel: wake-ups, and TCP on sockets that 40,000 connections
keep cold.

Each row adds to the previous one. 160,000 fetches/s and 4,000 commits/s for 6 s, 4 cache nodes, one
run each:

| Change | p50 ms | p99 ms | Service cores | Generator µs a fetch |
|---|---|---|---|---|
| None (d479256) | 5.1 | 42.2 | 14.0 | 57.3 |
| A busy RPC thread polls every 500 µs | 3.9 | 24.1 | 14.2 | 55.0 |
| A client's concurrent reads share a write | 3.0 | 13.5 | 14.0 | 51.0 |
| The generator polls every 1 ms, not 250 µs, so batches grow; fewer log entries | 3.0 | 9.1 | 13.6 | 43.6 |

That carried 200,000/s on 23 to 24 of the 32 cores. Timed alternately at 140,000 fetches/s and 2,800 commits/s, three
runs each, as the median and range. The hypervisor stole 2.0 to 2.4 cores in the old commit's runs and
0.1 to 2.1 in the new one's, and a run of the old commit with no steal gave 11,100 and 62.8.

| Commit | Fetches a CPU-second of the service | Generator µs a fetch |
|---|---|---|
| d479256 | 11,020 (10,780 to 11,460) | 62.8 (60.7 to 63.0) |
| b439692 with `rpc_poll_interval_us = 0` | 12,370 (11,400 to 12,630) | 46.1 (44.7 to 49.4) |
| b439692 | 12,990 (11,080 to 13,390) | 40.4 (38.1 to 48.6) |

The gain of the servers' polling by itself is within that noise.

What remained was the tail:

- **The index's lock.** A timed wait in `parking_lot` yields the CPU, and a waiting writer keeps
  readers out meanwhile. A fetch also held the lock while it copied rows. Traces showed up to 700 fetches
  a second on a node waiting over 8 ms for an index, some for 500 ms. The lock is now taken by spinning,
  and released before the copy. Most seconds then had under 10 such waits.
- **Routing maps.** After each change of placement, every client downloaded the placement of each of
  its tables: 1.7 cores on the nodes and the writers while a node returned. A node now lists the tables that
  have moved.
- **The change feed and read barriers** got a thread of their own. Its gain was not measured by itself.
- **Hedges** start at twice the mean latency, as four times was past the limit of 15 ms. Not measured by itself.
- **Reads favor a replica with an open batch.** The p99 was 11.1 and 11.8 ms with it, and 12.8 and
  14.6 without, in alternating runs. It saved 0.2 cores, where I had estimated 1.1.

What failed:

| Option | Result |
|---|---|
| Pinning RPC threads and generators to CPUs (commit 558d837) | Within one run on a disturbed host, the median second's p99 fell from 28 to 18 ms. But on a quiet host it made no difference, a pinned thread cannot leave a slow virtual CPU, and with three pinned threads a node the loss of a node overloaded the rest |
| Shorter time slices for the barrier's threads | No clear change |
| No priority for the generator | p99 of 46 ms against 28 in the median second |
| Checking each answer before reading the next (`event_interval(2)` in the generator) | 2% less CPU, but after a stall the sends outran the reads, and a generator stayed 1 s behind |
| A heap without huge pages | No more 10 ms page faults, but the RPC threads' user time rose from 3.8 to 4.8 cores. Only the catalog does without them |
| More RPC threads | Worse: 12 busy threads gave a p99 of 8 to 9 ms where 16 gave 12 to 17 |

The p99 follows the host more than any of these. With identical settings it was 11 ms while the
hypervisor stole 0.02 to 0.2 cores, and 35 to 90 ms at 0.3 to 0.6. A profile also shows single virtual
CPUs frozen for 40 to 120 ms about once a second. It also reached 110 to 150 ms with almost no steal, on hosts where
a fetch cost the generator 15% more. Left to try: link-time optimization, a cheaper
commit path (it takes about 5 of the service's 14.5 cores), and serving peers' copies on other threads
than clients' fetches.

## Overload

A hit has no queue of its own to bound: requests wait in sockets. A thread queues an empty task at most
every 2 ms, and that task's age is the length of the current pass over the ready connections. Past 50 ms
it refuses the rest of the pass.

With one RPC thread on each of three nodes the capacity was 52,400 fetches/s. At twice that, one run each:

| Change | Answered | Recovery | Commit p99 |
|---|---|---|---|
| None | 68% of the capacity | 4 s | 4.3 s |
| The check is repeated after the read barrier | 87% | 3 s | 3.9 s |
| Tokio's `global_queue_interval` of 2, not 31 | 117% | 1 s | 0.29 s |

A run with neither change gave 97% and 3 s, so the first step is within the noise. I first guessed that
the backlog hid in the kernel, but passes did last only 57 ms. It was in Tokio's queue of tasks woken by
other threads, which a busy thread serves once in 31 tasks. Every barrier and every commit passes through it.

### Shedding only on sustained delay

That rule turned one stall of the thread or the host into thousands of failed fetches, although the backlog
would have drained by itself. A thread now refuses only once consecutive passes of over 10 ms add up to
400 ms, and one pass counts for at most 100 ms.

On an 8-core VM, one cache node with one RPC thread answered 99% of 25,000 fetches/s while twice that was
offered, against 122% with the old rule, and both were back within their limit 1 s after the end (one run
each, of builds that differ in more than this rule, on a host whose speed varied). On a host that was often disturbed, the old rule failed
fetches in two of four runs at 30,000 and 45,000 fetches/s. The new one failed none in the runs that could use
more than one thread, with p99s of up to 690 ms.

## Threads that follow the load

The bench chose thread counts that users did not get, and no fixed count suits both loads: reads from disk
want few busy threads with large batches, and Hubline needs several. So a connection's task can move between
event loops, and a pool keeps its active threads 60 to 70% busy. An idle connection moves when it next wakes.

The same move gives peers their own pool without a second port, which operators would have had to open and
advertise. Peers' inserts had blocked RPC threads for up to 145 ms. Forwarded fetches use separate connections,
which return to the RPC threads. The gain of the peer pool was not measured by itself.

On 32 cores, a short `hubline.toml` had a p99 of 12.7 ms with the pool free to grow, and 18.2 ms with the bench's
former limit of 4 threads a node (one run each). At 4,000 fetches/s each node uses one thread.

| Mistake | Result |
|---|---|
| Growing on busy wall time alone | On a saturated 8-core VM, threads that waited for a core looked busy. Nodes went from 2 threads to 3 or 4, and more threads waited. A pool now grows only while its threads get 40% of a core each. That rule was not measured by itself |
| Testing the highest thread number first in the assignment | It was even, but moved nearly every connection at each change of size |
| Shorter time slices for the RPC and catalog threads, alone or with `SCHED_BATCH` for the others | On 32 cores, 7 were idle while 12 threads waited for one. Switching every 3 s within one run showed no gain |

### A pool that only grew

On a host that stole 3 cores, nodes reached 30 RPC threads each, which got 3 cores in all. One thread with a whole
core allowed growth, and threads that waited for a core looked too busy to retire. The pool now keeps no more threads
than get 60% of a core each, plus one. On a host that stole 6 cores, nodes stayed at about 7. Both runs failed, so no
gain in latency is shown. The target utilization went from 60-70% to 65-75% in the same period, also unmeasured by itself.

## Threads that share a core

At 240,000 fetches/s, the p99 stayed over 100 ms for seconds while 9 cores idled and 5 RPC threads waited for one.
A thread that is behind never sleeps, so no wake-up places it on an idle core.

**Moving its connections failed.** The commit "Move connections from an RPC thread that is behind to an idle one",
reverted by the next, made a thread that had been busy for 3 ms give each connection that woke up to a parked
thread. With two of three threads pinned to one core, the p99 of the second second was 6 to 9 ms, against 7 to 138.
But with no pinning, on five 8-core VMs at 56,000 unpipelined fetches/s, alternately:

| VM | p99 without (ms) | With | Fetches a CPU-second without | With |
|---|---|---|---|---|
| 1 | 6.2, 6.4 | 8.3, 6.3, 5.9 | 21,895, 20,930 | 19,497, 21,124, 23,175 |
| 2 | 8.8, 8.2 | 14.5, 16.8 | 18,430, 18,522 | 18,529, 18,428 |
| 3 | 11, 25 | 122, 246 | 18,171, 17,384 | 16,504, 13,219 |
| 4 | 30, 37 | 346, 428 | 17,085, 16,629 | 12,160, 12,279 |
| 5 | 222, 133 | 610, 786 | 14,651, 15,038 | 12,581, 12,545 |

The likely cause is that a whole backlog lands on one thread, which then gives it back. A limit on the moves of
one pass, or one epoll set for all threads, is untried.

**Priorities and affinity**, switched every 2 s inside one run at 220,000 fetches/s on 32 cores, six samples each:

| Setting | p99 of each sample (ms) | RPC threads waiting for a core |
|---|---|---|
| Default: the generator at niceness -10 | 10 15 11 17 10 12 | 0.95 |
| No priority for the generator | 10 17 10 11 11 10 | 0.80 |
| RPC, catalog and its client at -10 too | 9 9 10 10 10 10 | 0.57 |
| The generator pinned to cores of its own | 9 10 9 19 14 8 | 1.22 |
| Commit and background work confined to 8 cores | 9 9 9 16 11 9 | 0.72 |
| The same, and the fetch path to the other 24 | 11 9 10 14 10 9 | 1.10 |
| `SCHED_RR` for the fetch path and the generator | 10 8 8 8 11 10 | 0.11 |

The host's speed varied by as much. Three more such runs were saturated in every setting, and in one that included `SCHED_RR`,
commits waited 19 s. A higher priority for the fetch path had fewer waiting threads than the default in all four. None
was adopted: they need privileges, and their cost to commits under overload is not measured.
