# The cost of a disk hit

## Problem

`disk-tier.toml` gave 2,000 to 2,700 fetches a CPU-second. A fetch with a row on the disk gave up its
RAM lookup and started again on the path of a miss. It took that path's permits, looked each row up a
second time, crossed to the ring's thread and back, allocated about 50 times, and copied each row that
it read into RAM. Compaction and warming shared its queue, and 1,024 queued reads, which are 20 to
50 ms, were the only limit.

An earlier experiment showed that batch size decides the cost of a read more than the hop does: 27 to
34 µs with 15 rings, 17 with 3, and 12.5 to 14 with 3 polled rings and registered buffers.

## Design

| Part | Chosen | Not chosen |
|---|---|---|
| Lookup | The RAM lookup reports which rows are absent, and the disk's index is asked for those at once. A row in neither tier sends the fetch to the path of a miss | |
| Rows in RAM during the read | Looked up again afterwards, for 2.5 µs | Holding them keeps segments from reuse during a stall. Copying them first is a second copy |
| Submission | A task of the thread's own runtime. A wake-up puts it behind the connections of the current pass, so one call submits all their reads | The runtime's park hook, which a saturated thread never reaches |
| Buffers | Slots of a registered arena in huge pages. A row's pages are joined in place, then copied to the reply | |
| Checksum | CRC-64, XORed with the seed of the key, nonce and page number. XXH3 took 7.6 µs a fetch and this takes 3.5, in profiles of different runs | |
| Admission to RAM | The third recent read, or the first while RAM has room. In a simulation that made 0.6 inserts a fetch instead of 4.4, and 4.2 reads instead of 4.4 | |
| Maintenance | `pread` on four threads, 256 KiB at a time | A second queue in the ring: the threads are the limit, with no new mechanism |
| Overload | Once the fastest read has taken over 10 ms for 100 ms, the queue is limited to 30 ms of the measured rate | A limit on the oldest read's age, which refuses until the queue is empty and then admits a burst. Not built |

## What failed

Deferred completions (`IORING_SETUP_DEFER_TASKRUN`) do not interrupt a polling thread, but they wake
epoll only through an eventfd, and only when the kernel's list of them stops being empty. The task must
therefore know that the list is empty before it waits. On Linux 7.3:

1. Entering the ring while its `taskrun` flag was set spun forever: the flag stayed set with no read
   in flight.
2. Stopping at the first call that returned no completion lost wake-ups, with up to 185 reads
   outstanding. That happened with the flag and with an unconditional `GETEVENTS`. A load that takes
   24 s took 202. I did not confirm the cause in the kernel's source.
3. `poll` on the ring's descriptor reports deferred work, and has not failed. It costs one more system
   call in a pass.

RAM first counted as full when it held only duplicates of the disk's extents, so after a bulk load
it admitted rows as slowly as in the steady state. With narrow rows the opposite happens: the index
fills long before the bytes do.

## Results

`disk-tier.toml` with 1.5 million rows and 960 tables for 15 s, on an 8-core VM whose host other work
shared. **Each figure is one run, and the host's drift is as large as the differences.** The new builds
also have other changes, and in all of them compaction wrote 150 to 200 MB during the run instead of 67.

| Offered fetches/s | Build | Answered | p99 ms | Cache nodes' cores | Fetches a CPU-second |
|---|---|---|---|---|---|
| 6,000 | Old | All | 4.5 | 1.92 | 2,267 |
| | New, with 0.8 cores stolen | All | 9.2 | 1.82 | 2,126 |
| 11,000, one RPC thread a node | Old | All | 7.4 | 2.44 | 3,346 |
| | New, first form of the ring | All | 7.4 | 2.02 | 3,817 |
| | New, with 0.45 cores stolen | All | 8.0 | 2.27 | 3,350 |
| 16,000 | New, with 0.6 cores stolen | All | 29 | 2.94 | 4,130 |
| 20,000 | Old | All | 44 | 3.48 | 4,779 |
| | New | 19,518 | Failed | 3.42 | 4,627 |
| 30,000 | New | 26,077 | Failed | 3.93 | 5,597 |

In the last run the device did 113,000 reads a second. A program that only read gave 104,000 to 114,000
just before. So overload saturates the device, but 80% of it within the latency limit is not shown.

The new runs limited the queue to 10 ms after a latency of 5 ms. At 20,000 a second that turned a delay
into failures which the old limit did not have, so the limits are now 30 and 10 ms. They were not
measured again.

The target of 10,000 fetches a CPU-second is missed. At 11,000 a second, the RPC threads took 132 µs a
fetch with a flat profile: wake-ups 11, copies 9, notifying the device 7, ext4's extent lookup 5, the
disk's index 4. The catalog and the nodes' barrier threads took another 123 µs.

## After cheaper barriers and commits

1.2 million rows in 800 tables on an 8-core VM, one run each. A fetch reads the disk about 4 times. fio read 85,000 to 117,000 random 8 KiB blocks
a second as the host's load varied.

| Offered fetches/s | Commits/s | fio just before | Result | RPC threads a node | Fetches a CPU-second |
|---|---|---|---|---|---|
| 8,000 | 120 | | Passes | 1 | 5,104 |
| 14,000, with a profiler | 120 | 111,000 | p99 8.8 ms, and 15.4 in the worst window | 1 | 6,817 |
| 16,000 | 120 | | Passes, p99 10.0 ms | About 2 | 4,635 |
| 19,000 | 380 | 92,000 | Fails | 2 | 4,532 |
| 22,000, with a profiler | 440 | 117,000 | p99 of 8 to 19 ms for 12 s, then refusals | 2 to 3 | 5,869 |
| 22,000 | 440 | 86,000 | 19,581 answered, at about 76,000 reads/s | 2 to 3 | 4,208 |
| The same with `rpc_threads=1` | 440 | 85,000 | 19,972 answered | 1 | 4,846 |

So both targets are missed: 10,000 fetches a CPU-second, and 80% of fio's reads within the latency limit. Submitting reads takes 28% of an RPC
thread and sending replies 19%. No function of ours takes over 6%.

Variants were switched inside one run, as in [fetch-hit-path.md](fetch-hit-path.md). The changes are in µs of RPC threads for a fetch, of 127 to 159:

| Variant | Change | Kept |
|---|---|---|
| Taking the locks of all the fetch's shards of the disk's index, and prefetching its entries | −3.0 | Yes |
| Prefetching the admission filter's counters | +0.5 | No |
| Prefetching the next buffer during a checksum | +0.2 | No |
| Submitting after one more poll of the sockets | +2.1 | No |
| No admission to RAM, to see its cost | −6.3 | No |
| No polling, and polling every 2 or 3 ms instead of 1 | +17, −10, −16 | No. A disk hit waits for two or three polls |

## Paged keys

`narrow-rows.toml` **fails**. It was run twice, with 16 million rows in two tables, and both times the
nodes collapsed. In the first run the disks were full, compaction was still rewriting the loaded
fragments, and one node lost a key directory. A lookup without its directory reads a page of each run
for each key, over 1,000 reads, and that node grew to 728 MB against a budget of about 400. The catalog
nodes took 240 to 330 MB each.

Three changes followed: at most 1,024 reads hold buffers, overload is checked before the key lookup,
and a lost directory waits only if one was built recently. In the second run no cache node exceeded
323 MB, but it answered 107 of 2,500 fetches a second, and the nodes read 379 MB from the store. Two of
the three disks were full and five directories were lost: at this size one table is about as large as
one node's disk. The full file has four tables, and did not fit the test machine.

A third run had room: 12 million rows in four tables, and `cache.disk_ratio=3.5`. It answered every fetch
at a p99 of 6.0 ms and missed only the RAM limit, with 1,672 MB of 1,334. The catalog took 757 MB of that.
So paged keys are fast while their pages stay on the disk, and collapse when the disk evicts them.

| Idea | Outcome |
|---|---|
| Build a compacted fragment's directory before rows move to it | In the second run's build. It showed no gain, and was left out |
| Probe the runs outside directories only for keys that were not found | Not built: of a key that a Lance client wrote twice, it could return the older row |
| Let the disk evict key pages after all rows | Done for directories: see [the bug](bugs/overloaded-shard-causes-loads.md) |

## Why the disk path cannot reach four times the best peer

That needs 8,800 fetches a CPU-second, against 5,100. `perf` on `disk-tier.toml` with 300,000 rows, on a busy machine, in percent of the whole service's samples:

| Work | Share |
|---|---|
| Submitting reads: ext4, the block layer and notifying the device | 10 |
| Checksums, the disk's index, the second lookup in RAM and admission | About 4 |
| The reclaim and writer threads | 3 |
| The RPC threads' TCP, for replies and barriers | 18 |
| Their context switches | 9 |
| The catalog, commits and the change feed | 33 |

So the disk's own part is under a fifth, and without all of it the figure would be about 6,200. The rest is what any light load costs: a wake-up for
nearly each fetch, barrier and commit, with cold CPU caches. The RPC threads woke 0.7 times a fetch, since a fetch's reads complete together. Waiting in the
ring for all of them would therefore save no wake-up, and was not built. The kernel's side of the completions is not in these samples if it ran on an idle core.

## Where a fetch's time goes

`disk-tier.toml` at 6,000 fetches/s on 8 cores of a Xeon VM whose other cores were busy. `perf` for 6 s, one run each, without link-time optimization,
in µs for a fetch. A fetch made 3 to 3.6 reads of 8.4 KB. The first column has 800,000 rows and 120 commits/s, and the second 400,000 rows and no commits.

| Stage | 1e19ebe2 | Polls 3 ms apart |
|---|---|---|
| Submitting reads: ext4 and the block layer | 15.9 | 12.6 |
| Notifying the virtual device | 9.3 | 3.8 |
| Completions, and interrupts that hit the thread | 3.4 | 1.6 |
| Sleeping, `epoll_wait` and `recv` | 10.3 | 7.7 |
| Sending replies and barriers | 28.6 | 20.3 |
| Lookups in the row index and in both tiers | 11.0 | 8.4 |
| Checksums | 2.9 | 3.0 |
| Copies | 10.1 | 8.5 |
| Admission to RAM | 1.8 | 2.1 |
| The rest of the RPC threads: Tokio, the transport, the barrier and allocations, with no function over 1.2 | 54.4 | 35.3 |
| Eviction from RAM | 4.6 | 4.3 |
| The voters' barrier threads | 25.9 | 16.1 |
| Raft, commits and other threads | 81.5 | 26.5, of which 14 are Raft's heartbeats |
| Total | 260 | 150 |

A C program made the same reads from one thread, alternating the variants every 30 ms:

| Reads in a submission | 1 | 4 | 4, after a sleep of 1 ms | 16 | 64 | 128 |
|---|---|---|---|---|---|---|
| µs of CPU for a read | 21.5 | 7.0 | 14.6 | 3.4 | 2.1 | 1.8 |

So a submission costs 13 µs, a further read 1.6 and a sleep 14, and the device completes 128,000 reads a second. With one copy, a lookup and a send, the limit is
about 45 µs for a fetch in batches of six. A registered file saved 0.1 µs a read and registered buffers 0.3. Alignment to 512 bytes read 43% fewer bytes and was 15% slower.
Following 1,000 pointers took 6 µs after sleeps of up to 500 µs, 10 after 1 ms and 32 after 3 ms: each poll of two fetches ran its code from a cold cache.

## Longer polls, with follow-ups

A thread that reads the disk takes requests every 3 ms, and polls only its own results every 300 µs while it expects some. A `latest` fetch reads during its barrier,
so a batch takes one submission. The comparisons ran side by side on the same 8 cores, once each, at 6,000 fetches/s.

| Change | Fetches a CPU-second | p99 (ms) |
|---|---|---|
| Both changes against 1e19ebe2, with commits | 3,256 to 4,246 | 5.9 to 6.7 |
| Polls 3 ms apart against 1 ms, both with follow-ups and no commits | 3,888 to 4,879 | 5.5 to 7.4 |
| 6 ms against 3 ms. Not the default | 5,161 to 6,513 | 7.9 to 11.7 |
| Ten rows of 50 KB on the path of a disk hit and in the arena, at 600 fetches/s | 1,135 to 1,272 | 8.0 to 8.8 |

Records with at most a page between them now share a read. For 4,000 tables of 620-byte rows that made 446,000 reads instead of 546,000. Both of those runs failed in the same disturbed seconds.

The early read first encoded the whole reply, and sent it only if the head had not changed. A table that commits often would then be read twice. It now only predicts the reads, and
needs no argument about versions. One table with 600 commits/s made 326,000 reads against 329,000, so the expected gain was not shown.

On an idle 32-core EPYC VM, with 1,000,000 rows, `cache.ram_ratio=0.05` and 8 s, in three alternating runs. fio read 95,000 to 176,000 blocks a second there.

| | 1e19ebe2 | Batches of 16 fetches for each thread | Kvrocks |
|---|---|---|---|
| 6,000/s, no commits: fetches a CPU-second | 3,633, 3,945, 2,749 | 4,476, 4,480, 4,398 | 1,494, 1,432, 1,755, over the RAM budget |
| Its p99 (ms) | 4.0, 3.7, 22.0 | 5.1, 4.9, 7.0 | 9.3, 10.3, 7.0 |
| 18,000/s and 360 commits/s: p99 (ms) | 6.2, 6.7, collapsed for 3 s | 12.2, **collapsed, collapsed** | |
| Its fetches a CPU-second | 5,190, 5,205, 3,772 | 4,611, 3,059, 3,030 | |
| 22,000/s rising to 35,000: fetches answered a second | 16,856, 15,242 | 15,285, 16,059 | |

That is 3.0 times Kvrocks by the medians, so **the goal of 4 is missed**. memcached gave no result: its runs were cut off at 70 s or lost a worker.

**The batches were worse at 18,000 fetches/s.** A sharded `get` also paid the interval twice: the median of `narrow-rows.toml` was 8.7 ms against 5.3 without polling. A thread therefore
batches only while its node has under 4,000 fetches/s and it sees few key lookups, and otherwise polls as before. That last step was not timed.

## Why the disk path collapses

In every collapsed run, of both commits, the RPC threads woke 23 to 44 times a millisecond instead of 6, and answered fewer fetches than at the rate that passes. The device has 256 request
tags, which the three nodes share. In an overloaded run on a busy machine, RPC threads were found asleep in `blk_mq_get_tag`: a submission blocks when no tag is free. The rest is inferred.
The blocked thread reaps nothing and counts as busy, so the pool adds threads, each with a ring of 256 reads, and the device is notified for a few reads at a time.

[Read threads](#read-threads) remove the blocking.

## Fewer reads through admission

A simulation of the workload's 60 s with 400,000 rows in RAM. Each cell has the reads and the inserts of a fetch:

| Admitted on read | 6,000 fetches/s | 25,000 | 25,000 with no drift |
|---|---|---|---|
| 1 | 4.18, 4.18 | 3.53, 3.53 | 3.13, 3.13 |
| 2 | 4.28, 1.10 | 3.51, 1.21 | 3.06, 0.99 |
| 3, the default | 4.70, 0.51 | 3.62, 0.51 | 3.07, 0.37 |

Knowing every row's probability would give 2.70. Where the device is the limit, an earlier admission saves 3%, and an insert with its eviction costs about three reads' CPU time. So the policy stays.

## The collapse after fa68ad1f

On an otherwise idle 32-core EPYC VM, without link-time optimization. Latencies are p99s in ms, and no answer was wrong. The commits ran `disk-tier.toml` alternately, with
`data.rows=1000000 warmup_s=5 duration_s=10 read.rate=18000 write.rate=360`. At most 0.26 cores were stolen.

| Commit | Fetch | Failed fetches | Fetches a CPU-second |
|---|---|---|---|
| `1e19ebe2` | 6.6, infinite, infinite | 0, 8,385, 30,348 | 5,352, 3,888, 2,927 |
| `9b52a25b` | Infinite, infinite, 12.0 | 2,579, 14,792, 0 | 4,273, 3,735, 4,704 |

Each passes one of three runs, so the shorter polls did not remove the collapse.

## Read threads

io_uring's attempt without waiting does not cover the block layer's tags, so no flag makes a submission safe. An RPC thread now submits only while its node has at most 64 unfinished reads.
Beyond that it passes them to a `cache-read` thread, which keeps 64 in the device and refills 16 at a time. fio reached the device's rate at that depth: 29,000 reads a second at 16, 79,000 at 32, and 83,000 to 103,000
from 64 to 512.

| Option | Result |
|---|---|
| One limit for the node, with each RPC thread queueing its own reads | Not built. A polling thread refills once a millisecond, so 64 reads would cap an NVMe device at 64,000 a second |
| `IOSQE_ASYNC` | Not built: a kernel worker wakes for each read |
| A queue of 7 ms instead of 30 in an overload, until 400 ms pass without a refusal | **Failed.** At 30,000 fetches/s, which the device can serve, bursts kept causing refusals: 7,520 fetches failed, against none before |
| The same, with a limit that grows by half after each 50 ms in which the device's queue was under half full | Chosen |

`disk-tier.toml` with `data.rows=400000 data.tables=300 cache.ram_ratio=0.12 warmup_s=2 duration_s=7 write.rate=100`, on 8 cores of a Xeon VM whose other cores and disk were busy. One run each:

| Offered fetches/s | Build | Answered | p50 and p99 of the answered (ms) | RPC threads running, and waiting for a core | Fetches a CPU-second |
|---|---|---|---|---|---|
| 30,000 | 578133bc | All | 3.5, 6.9 | 2.4, 0.5 | 8,723 |
| | Read threads | All | 3.9, 7.4 | 2.5, 0.4 | 8,456 |
| 45,000 | 578133bc | 30,473 | 63, 266 | 4.2, 6.0 | 5,804 |
| | Read threads | 37,691 | 9.2, 55 | 2.6, 1.7 | 8,884 |

On an idle 32-core EPYC VM, alternately with the parent 712d8dbb and without link-time optimization: `disk-tier.toml` with `data.rows=800000 data.tables=600 warmup_s=4 duration_s=7 write.rate=360`.
In the third pair the VM waited 41 and 311 s for its host's CPUs, and in the others under 3.

| | 712d8dbb | Read threads |
|---|---|---|
| 18,000/s: p99 (ms) | 6.1, 5.9, 9.3 | 6.2, 6.1, and **5,723 failed fetches** |
| Its fetches a CPU-second | 5,835, 5,787, 4,460 | 6,706, 6,632, 4,326 |
| 35,000/s: answered a second | 23,448, 20,427, 18,373 | 26,665, 30,762, 23,467 |
| Their p50 (ms) | 40, 46, 45 | 9.0, 8.8, 9.4 |
| Their p99 (ms) | 153, 176, 106 | 26, 39, 26 |
| Offered fetches that failed or took over 15 ms, by second | 88 to 98% | 9 to 42% |
| RPC threads asleep in `blk_mq_get_tag`, in 25 samples | 114, 101, 81 | 0, 0, 0 |
| Wake-ups of RPC threads a millisecond | 47, 46, 30 | 4.0, 2.4, 1.9 |

The failed run at 18,000/s had four slow seconds, presumably of the host's disk. The device's rate was not measured in these runs.

A fetch that is refused for the disk does not go to the store. Lance takes 0.6 to 1.5 ms to read rows and a row takes about two requests, so 2,000 refusals a second would need several cores and 16,000 requests a second.

## What stands between the disk path and four times the best peer

At 6,000 fetches/s the goal allows about 167 µs a fetch on the EPYC VM, and the best runs took 223. The limit for the reads, one copy and the send is 45. The table has the shares of one profile on a busy Xeon VM,
with read threads, no commits and 321 µs a fetch, scaled to 223:

| Work | µs | Why it stays |
|---|---|---|
| RPC threads, whose stages are [above](#where-a-fetchs-time-goes) | 155 | A poll and its follow-ups wake a thread 0.7 times a fetch, and each runs its code from a cold cache |
| Read barriers on the voters and the catalog client's thread | 42 | A round for every few fetches |
| Raft's pings and heartbeats | 13 | They do not grow with the rate |
| Eviction, maintenance and the rest | 13 | |

Nearly all of it is paid for each wake-up and not for each fetch: at 18,000 fetches/s a fetch takes 150 µs with commits. Polls 6 ms apart gained 26%, which would give 3.8 times Kvrocks, and cost 4 ms at the p99.

One further run of `bench peers` gave 2,563 fetches a CPU-second at a p99 of 20 ms, against Kvrocks's 1,636 at 8.4. It had a warm-up of 5 s, and its nodes were still copying shards: the threads for background work, disk writes, reads for
peers and copies took 0.7 of 2.4 cores.
