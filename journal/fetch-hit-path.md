# The cost of a cache hit

## Problem

The first version sent rows from the cache with one vectored write and no copy. Saturated on a busy
machine it gave 22,200 fetches a CPU-second, against 40,600 for the bare server. `perf` showed 27% of
the time in our code, and 17% in the kernel's copy from cold memory. Each row cost an allocation for
its `Bytes` and two atomic writes to a count that all threads share.

## Sending 10 rows of 4,300 bytes

A C program sent random rows of a 1 GiB mapping over loopback, alternating the variants every 100
replies. Median microseconds in the sender, in two runs on a busy machine:

| Variant | Run 1 | Run 2 |
|---|---|---|
| `writev` from the rows | 17.2 | 13.2 |
| The same, after prefetching 256 B of each | 16.2 | 12.0 |
| The same, after prefetching all | 16.2 | 12.0 |
| Copy to one buffer, `send` | 17.6 | 13.2 |
| The same, prefetching the next row during each copy | **15.8** | **11.6** |
| `vmsplice` and `splice` | | 48.1, and 19.2 instead of 8.4 in the receiver |

The wrong guess was that a copy must cost more. The time goes to reading cold memory, whoever does it,
and a buffer that stays in L2 makes the second copy nearly free. `vmsplice`, the only way to avoid the
read, was four times slower. Its receiver polled the socket, which may have inflated that.

With a copy, rows need no reference count. `PageCache::locate_records` holds one guard on the segment
table. Replies over 192 KiB would leave L2, and still go out with no copy.

## Other changes

- Each step of a lookup runs over all rows and prefetches for the next step. This landed with the copy,
  and was not measured by itself.
- 95% of the samples in mimalloc's small allocation were on the load of the free list's next pointer.
  mimalloc cycles through all free blocks of a page, and 43 KB replies evict them. A last-in, first-out
  list for each thread is now in front of it. `mi_wmalloc_small` was 2.4% of the whole machine on
  `hubline.toml`, and afterwards no allocator function was above 0.42%.

## Results

`pennon bench peers workloads/hubline.toml --modes saturated` with 1,000,000 rows and 8 s, on an idle
32-core EPYC VM, at commit 5f2e515. One run each. Fetches a CPU-second, over all service processes:

| Requests in flight for each agent | Versions | Bare | Valkey | `get` | `take` |
|---|---|---|---|---|---|
| 8 | The workload's, half `latest` | 48,600 | 27,300 | 32,500 | 36,300 |
| 8 | Pinned | | | 38,500 | |
| 1 | Pinned | 43,600 | 27,400 | 29,100 | 29,300 |

The targets, twice Valkey and 85% of the bare server, are missed. The bare server itself is only 1.6 to
1.8 times Valkey here. Of Pennon's 3.3 to 3.75 cores, at most 3 were the threads that fetch. The rest
was not profiled: it includes read barriers, and probably the placement changes that follow a load.

With batched requests the bare server gained more than Pennon did, and Pennon is now at 57 to 68% of it:
[peer-comparison.md](peer-comparison.md#the-first-comparison-4c6bca7) has the figures. A saturated RPC thread spends a sixth of its
time copying rows and an eighth in the lookup, where most samples fall on prefetch instructions. I take
those for TLB misses, which are expensive in a VM.

Left to try: link-time optimization, and fewer dependent loads between a table id and its index. The
lookup still takes about 4 µs on a loaded machine.

## Prefetches in loops of their own

Nearly half of the lookup's samples followed two prefetch instructions, for an extent's header and for a
row's first line. Each stood in a loop with unpredictable branches, so their TLB misses hardly overlapped.
The addresses are now collected first, and a short loop prefetches them.

A quarter of `hubline.toml` on an 8-core VM, two alternating runs each. The builds differed in other
commits too, but not in this function:

| | Before | After |
|---|---|---|
| Samples in `try_fetch`, of 15,000 to 17,700 in the RPC threads | 2,930 and 3,074 | 2,034 and 1,920 |
| RPC threads' cores at 45,000 fetches/s | 1.98 and 2.06 | 1.98 and 1.83 |

The buckets of keys and of pages got the same treatment afterwards, and each thread's cache of freed
blocks grew from 16 to 64 a class, because a read barrier releases more requests than 16. Neither was
measured.

A C program with the same steps and a loopback send compared other options. Microseconds for one reply
of 10 rows, in two runs:

| Variant | Run 1 | Run 2 |
|---|---|---|
| Prefetches inside the lookup's loops | 16.7 | 15.1 |
| In loops of their own | 16.1 | 14.5 |
| Also the last line of each row | 15.9 | 14.6 |
| That, without prefetching the next row during a copy | 17.5 | 16.2 |
| That, prefetching all rows into L2 first | 17.6 | 15.8 |
| That, with the offsets in one array instead of in each extent | 16.2 | 14.7 |
| `writev` from the rows | 18.4 | 17.1 |

With six replies in one write, `writev` was ahead by 1.5 µs in two runs. The allocations of a hit remain.
About two thirds of an RPC thread's time is in the kernel, and a sixth in the copy. The target of 90% of
the bare server is not reached: one run gave 64% before these changes, and one on a slower host 58% after them.

## Switching inside one run

Between two runs on a shared host, the same build differs by up to 40%. So a throwaway build chose a variant at random
every 23 ms and summed each RPC thread's CPU time and fetches for it. A difference under 1 µs can still be noise.
All figures are µs of RPC threads for a fetch, on an 8-core VM with three nodes of two threads, 600 tables, 700,000 rows,
300 commits/s, and 40,000 to 50,000 fetches/s. Each figure is the change from the baseline of one run of 20 to 50 s.

| Variant | Pipelined (baseline 45 to 55) | Not pipelined, 40,000 connections (58) | Kept |
|---|---|---|---|
| Polling every 1 ms, not 500 µs | −1.6 | | Yes |
| Every 2 ms, not 1 | −3.3 | −7%, −3% and −5% in pairs of runs, with a p50 that was 1 ms higher | No |
| No polling, against 1 ms | 0.0 | | No. The generator's own ticks batch these requests |
| Copying 512 bytes at a time, with non-temporal prefetches of the next row | −0.4 | −1.4 | Yes |
| The same with AVX-512 and a prefetch for each line | −1.0 | | No: within the noise of that, and unsafe |
| A non-temporal prefetch of the whole next row before the copy | +0.9 | | No |
| `writev` from the cache, with no copy | +0.8 | | No |
| `sendmsg` instead of `writev` | −0.1 | | No |
| The allocator's free lists in arrays, against an added load of the block | +0.4 | −0.7 | Yes |
| Prefetching a connection's state and waiting requests at a wake-up | +0.4 | +0.2, −1.5 | Yes |
| Polling 8 waiting requests directly, not 4, and writing their replies at 256 KiB | +0.6 | | No |
| The 512-byte copy, the arrays and the connection's prefetch together, and if pipelined also the line above | −0.7 | −1.6, −2.3 | |
| Not checking for a shutdown at each wake-up | | 0.0 | No |
| `latest` joins the barrier without first looking its table up | −0.3 | | No |
| Pinned fetches also wait for the barrier, so that a batch takes one write | −1.9 | | No: they must not depend on the catalog |
| Lookups batched across fetches | +3.2 | | No |

My first result for the poll interval was −15%, and wrong. The experiment stored its doubled interval, which then doubled at
each poll, up to tens of milliseconds. I should have traced that run's failed fetches before I believed its CPU time.

### Why the lookup stays slow

Independent random loads of one byte, in huge pages of the guest, took this many ns on that VM:

| Range | 1 load | 8 | 64 |
|---|---|---|---|
| 8 MiB | 231 | 413 | 1,659 |
| 512 MiB | 390 | 570 | 2,158 |
| 4 GiB | 482 | 796 | 3,705 |

So the shared L3 cache holds nearly nothing, and overlapped loads still cost 25 to 55 ns each. A `get` of 10 rows makes about 75
of them in 12 dependent steps.

- **Fewer steps.** The blocks of row ids are now in an array, a small table's keys have no array of shards, and only the first line of
  a bucket of the RAM index is read. The lookup's share of the samples was about 20% before and 17 to 19% after, in separate
  runs, which does not show a gain.
- **Batches across fetches.** Each fetch waited for the end of the pass, and the first to continue prefetched for 16 of them, one step
  at a time. The lookup then took about 7 µs instead of about 9. But each fetch polled its connection once more, and found its
  socket and state evicted. Batching only the fetches that had waited for a barrier anyway lost 1.9 µs.

### The kernel

Without pipelining, 53% of an RPC thread's samples are in the kernel: 44 in the send, which on loopback includes the client's
receive path and its acknowledgement, 3 in `recvfrom` and 2 in `epoll_wait`. So io_uring has little to save, and was not built. Of the
rest, the lookup takes 13, the copy 11, the transport 8, Tokio 6 and the barrier 3.

| Option | Result |
|---|---|
| `MSG_ZEROCOPY` | 31 µs a reply against 14 in a C program. On loopback the kernel copied every one. A network card was not tried |
| `vmsplice` again | 47 µs |
| Reno instead of BBR | 2.32 cores between 2.44 and 2.17 with BBR, on a drifting host. Pacing was not among the most frequent timers |
| One RPC thread a node instead of two, at 45,000 fetches/s | 2.10 cores instead of 2.50, one run each. Every part of the profile shrank alike |

The targets of 30 µs a fetch and of 90% of the bare server are missed. `bench peers --modes open-loop` at 40,000 fetches/s, with
500,000 rows and 10,000 connections, on a quieter host and without link-time optimization. Fetches a CPU-second in three alternating runs:

| | Bare | `get` | Ratio |
|---|---|---|---|
| Pipelined | 49,800, 44,400, 43,800 | 27,600, 29,900, 26,400 | 0.62 |
| Not pipelined | 32,100, 30,900, 29,600 | 19,700, 20,400, 20,800 | 0.66 |

## Prefetching into L2

The copy read 6 GB/s, which is what about 24 outstanding lines give at 250 ns each. A C program copied 10 random rows of 4,300 bytes on a busy Zen 4 VM,
alternating the variants. Median microseconds, in two runs:

| Variant | Run 1 | Run 2 |
|---|---|---|
| No prefetch | 7.4 | 4.6 |
| Non-temporal prefetches of the next row, 512 bytes at a time (the old code) | 7.5 | 4.9 |
| The same into L1 | 7.5 | 4.8 |
| The same into L2 | 5.9 | 3.7 |
| **The whole next row into L2** | 5.2 | 3.1 |
| Two rows ahead | 5.5 | 3.2 |
| All rows first | 7.2 | 4.3 |
| Interleaving the ten copies, 64 bytes at a time | 5.9 | 3.1 |

In the [side-by-side runs](connection-executor.md#results) the copy's samples fell by a quarter, relative to those of the kernel's network code, and the lookup's rose by 5 to 9%.
Other CPUs were not tried.

## From the table's id to its index

By instruction, a third of the lookup's samples fell on six single loads before the first key: the registry's map, its control bytes, its entry, the table, the index and the schema.
Each fetch streams about 130 KB through L2, so even the map, which every 16th fetch used, was cold. One cache line for each table now remembers those addresses, and they are
prefetched together. Side by side at 60,000 fetches/s, in one run, the lookup's samples fell by 17% and the RPC threads took 3.55 cores against 3.62.

## Other sizes

`bench peers --modes saturated` on 8 tables, for 2 s each on a busy machine, before these changes. Microseconds of the service for a fetch, one run each:

| Row | Rows | Bare | Valkey | `get` |
|---|---|---|---|---|
| 200 B | 1 | 2.7 | 2.7 | 28.5, and 9.3 in a quieter run |
| 200 B | 10 | 8.4 | 10.0 | 32.0 |
| 200 B | 1,000 | 495 | 1,709 | 1,035 |
| 4 KB | 1 | 4.5 | 5.9 | 14.8 |
| 4 KB | 10 | 23.5 | 32.7 | 45.2 |
| 4 KB | 1,000 | 2,326 | 4,902 | None answered within 1 s, and 17,000 in a second run |
| 50 KB | 1 | 26.3 | 27.2 | 47.3 |
| 50 KB | 10 | 211 | 290 | 439 |

With 1,000 rows of 50 KB, no server answered more than two fetches a second within the timeout. `take` and TLS were not run.

A reply over 192 KiB was looked up twice, and over 480 KiB each row got an allocation of its own. A hit of up to 8 MiB is now copied into one buffer from its first lookup.
Side by side, 1,000 rows of 200 B went from 832 to 573 µs, and 10 of 50 KB from 364 to 347. **1,000 rows of 4 KB did not improve** (20 and 22 ms): with 32 such fetches in flight on a node of 1.5 GB,
the profile is still that of the slower path, presumably because some always wait for reply memory. Page faults take much of it, since so small a node returns freed memory at once. With nodes of 4 GB the two builds took 9 and 11 ms, in an order that was not recorded, and runs with
larger ones were starved of CPU time. The next step is to wait for the memory and then repeat the fast path. Sending such replies from the cache was rejected: together they would keep every segment from reuse.

## What remains

The samples of an RPC thread with pipelining, scaled to 41 µs: a fetch took 45 on an idle machine before these changes, and they save about 9%. The bare server takes 29.

| Part | µs | Could it shrink? |
|---|---|---|
| The kernel zeroes new socket pages | 7 | Only by sending the cache's own pages |
| The kernel's copy, TCP and the receiver's side on loopback | 11.5 | No |
| Wake-ups | 2 | By half, with polls 2 ms apart |
| The copy | 6.5 | No: the bare server pays for the same cold reads in the kernel |
| The lookup | 6 | To about 2, with one table from key to address |
| The event loop, transport, decoding and the rest | 7.5 | By about half |

So the goals of 0.9 times the bare server and of 1.4 times 37f4610 are missed, by far: these changes gain about 6%. Two designs were not built.

- **Splicing the cache's pages into the socket** would save the zeroing and both copies. But the kernel does not say when a spliced page has been read, and the cache reuses freed ranges
  inside pages, so a slow client could get another table's bytes. It would also do nothing with TLS.
- **A table of hot rows** saves its five steps of 0.6 µs only if all ten rows hit. Deltas name row ids and not keys, and the cache moves entries, so each hit needs validation in two places.

Outside the RPC threads, `hubline.toml` spends 3.6 of 12.6 cores: commits 0.94, the catalog client 0.50, first touches of new cache segments 0.42, and 0.2 each in maintenance and four kinds of catalog
thread. The commit threads' profile is flat. The only change there is that idle commit and load threads no longer wake every 100 ms, which was 0.5 wake-ups a millisecond for each kind on three nodes.
CBOR takes about 1.5% of an RPC thread, and the Raft threads take 0.05 to 0.17 cores with few or no commits.

## Where the time goes, beside the peers

1e19ebe2 without link-time optimization, on 8 cores of a Xeon (Emerald Rapids) VM: `hubline.toml` with 300,000 rows in 600 tables, 45,000 fetches/s, 10,000 connections
and three servers. The totals are scheduler times over 6 s, and the stages are 3 s of `perf` with kernel call chains. One run each, in microseconds a fetch.
The limit is a C program that sends the same bytes on 2,000 connections, 16 replies in a row (15.6 to 21.5 in three runs), plus one read and a share of one poll.

| Stage | Limit | Bare | Valkey | `get`, one at a time | `get`, pipelined, with 900 commits/s |
|---|---|---|---|---|---|
| Reading the rows: the user copy with its prefetches, and the kernel's copy | | 8.4 | 8.7 | 8.0 | 8.5 |
| The TCP send, of which 2.7 zeroes new pages | | 5.7 | 7.6 | 7.8 | 6.4 |
| The receiver's TCP, its acknowledgement and wake-ups, which loopback charges to the sender | | 4.6 | 6.1 | 7.9 | 5.2 |
| `recv`, `epoll_wait`, sleeps and interrupts | | 3.1 | 3.7 | 3.0 | 1.4 |
| The lookup | | | | 4.6 | 5.1 |
| Transport, Tokio, decoding, the barrier's sender and the rest | | 5.7 | 7.9 | 9.6 | 9.0 |
| **The threads that fetch** | **18 to 24** | **27.5** | **34.0** | **40.9** | **35.6** |
| The voters' barrier threads | | | | 2.8 | 2.8 |
| Raft threads, which mostly ping and send heartbeats | | | | 2.3 | 3.3 |
| Commit and peer threads | | | | | 7.7 |
| The catalog's other threads | | | | 0.8 | 4.1 |
| The feed, maintenance, new cache segments and the rest | | | | 1.2 | 6.0 |
| **The service** | | **27.5** | **34.0** | **48.0** | **59.5** |

The bare server shares its process name with the generator, so its kernel rows are the difference from the generator's samples in the `get` run, and its user time is the remainder.

0.9 times the bare server allows 30.6 µs. Pennon's kernel time and copy are 26.7, and the lookup, the barrier and Raft need 10 more even with a free transport. **So that goal
cannot be reached by trimming the hit path**, and neither can 1.4 times 37f4610: no stage that Pennon controls takes much over 5 µs, and no symbol in the rest exceeds 0.2.

Two clusters that run side by side on the same cores agree within 2%, where consecutive runs differ by 10% or more. These ran that way, at 30,000 fetches/s each, one pair unless stated:

| Design | Result | Kept |
|---|---|---|
| Copying 128 bytes of each row in turn, with prefetches 512 bytes ahead | In C, 3.6 µs against 3.9, and 1.5 to 2.5 less with the send. In the node, 1.27 cores against 1.24 | No |
| The binary's code and constants in huge pages, two pairs | RPC threads 2% less, the service 1% more | No |
| Polls every 1.8 ms | The service 6% less, for 0.7 ms more at the pinned p99 and 1.5 ms at that of `latest` | No |
| [A barrier after each pass of each thread](read-barrier.md#a-distant-catalog) | 10% more | Only for a distant catalog |
| No `latest` fetch at all, as a bound | 16% less, or 12 µs | |
| `vmsplice` with a pipe that holds the whole reply, in C | 37 and 42 µs against 19 and 24, and 10 more in the receiver | No |
| `writev` after prefetching four lines of each page, in C | 1.3 and 1.6 µs less than the copy. It lost in the node on another CPU, and was not tried again | No |

My wrong guess was that the flat rest is misses of the instruction TLB. It follows wake-ups instead: with one row of 200 bytes and a saturated thread, the same user code takes 5.3 µs
with its lookup, and a voter that is woken for one ping takes 85. The only large lever is therefore fewer wake-ups, and each costs latency.

A table that remembers each hot row's addresses as hints was not built. It adds loads, and overlapped loads already cost 25 to 55 ns each. One that replaces the lookup would be invalid after each commit to its table.

Other sizes, saturated on 8 cores with two servers, 2 s each. `perf` ran for half of each `get` run. Microseconds a fetch:

| Row | Rows | Bare | Valkey | `get` | Where `get` loses |
|---|---|---|---|---|---|
| 200 B | 1, eight in flight | 2.0 | 2.3 | 8.7 | 1.6 in the lookup, 3.7 in about a hundred small functions, 2.6 in the kernel |
| 200 B | 1,000 | 435 | 1,372 | 526 | |
| 4 KB | 1,000 | 1,873 | 3,030 | 4,167 | A third is the copy into a buffer of 4 MB, which leaves L2 before it is sent |
| 50 KB | 10 | 179 | 187 | 238 | |

On a 32-core EPYC VM, 95a8b8b2 answered 11,342 and 11,074 fetches a CPU-second in `bench peers` at 150,000 fetches/s, one at a time, with 12 processes. The bare server answered 26,265 and 24,555, and
Valkey 18,597 and 20,178. That is 0.44 times the bare server, below the earlier 0.59. The VM waited 105 and 21 s for its host's CPUs, the first `get` run had a p99 of 864 ms, and no older commit ran beside it. **The difference is not traced.**

## Against 37f4610

37f4610 and 712d8dbb with read threads ran side by side on 8 cores of a busy Xeon VM, three times for each load: three nodes, 200,000 rows in 600 tables, 8,000 connections and 30,000 fetches/s. Neither had link-time
optimization, and the new build had 256 code generation units instead of 16. The VM has no instruction counters. The cores of each kind of thread:

| | 37f4610, no commits, not pipelined | New | 37f4610, 600 commits/s | New |
|---|---|---|---|---|
| RPC | 1.36, 1.50, 1.44 | 1.30, 1.47, 1.37 | 1.28, 1.16, 1.26 | 1.26, 1.15, 1.24 |
| Raft | 0.03 | 0.09 | 0.07 to 0.08 | 0.12 to 0.13 |
| Commit | | | 0.26 to 0.28 | 0.29 to 0.30 |
| Maintenance | 0.01 | 0.01 to 0.02 | 0.04 | 0.06 |
| Fetches a CPU-second | 18,685, 16,169, 17,075 | 18,768, 15,668, 17,401 | 14,226, 15,495, 14,226 | 13,379, 14,461, 13,349 |

**The hit path is not slower**: it takes 1 to 5% less. With commits the service loses 6%. The failure detector's pings are 0.05 of those 0.14 cores at any rate, and commits and maintenance 0.02 each. Maintenance took 0.09 in one
earlier pair, when the measurement of a table's page size hashed a fragment's identity for each of 1,024 rows. It now does so once for each fragment.

That does not explain the run with 12 nodes, which an idle EPYC VM repeated: 10,460 fetches a CPU-second at a p99 of 15 ms, against 27,477 for the bare server and 20,312 for Valkey. With `hubline.toml`'s `ram_ratio`
those 12 nodes are full. On a saturated machine both commits evicted, missed and copied over 2 GB in that set-up, and the new one evicted 1.7 times as much and forwarded 11 times as many fetches. So that figure probably
measures a cache that has not settled. A run with more memory, beside 37f4610, would decide it.

### What stands in the way

| Goal | It allows | Measured | The difference |
|---|---|---|---|
| 0.9 times the bare server | 30.6 µs | 48.0 | The kernel and one read of the rows take 26.7. The lookup takes 4.6, the transport and decoding 9.6, barriers 2.8, and Raft and the rest 4.3. The goal leaves 3.9 for those 21.3 |
| 1.4 times 37f4610 with commits | About 40 µs | 59.5 | The threads that fetch take 35.6, of which the kernel and the copy take 21.5. Commits, the catalog and maintenance take 23.9. The goal needs half of all 38 that are not the kernel's or the copy's, and no user function but `memmove` takes over 1.4% of the commit threads |
| 1.4 times its capacity, and 200,000/s beside six busy threads | | Not reached | The same CPU time: the service and the generator fill the machine |
| A p99 of 1.5 ms for `latest` at 5,000/s | | 1.5 to 2.8 | The pinned p99 is 0.9 to 1.6, and a barrier adds a round trip that wakes two voters and the sender |

The measured figures are those of [the table above](#where-the-time-goes-beside-the-peers). The designs that were built for these goals are the copy with prefetches, lookups batched across fetches, and the [executor](connection-executor.md).
The copy cannot overlap the previous reply's send: a core has too few loads in flight for that.
