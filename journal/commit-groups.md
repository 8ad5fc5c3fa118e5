# Commit groups and write overload

## Problem

A commit of 17 KB cost 1.25 ms of CPU on a 32-core VM, in about 15 thread hops, with its own fill message and
catalog request. Its Arrow stream was decoded three times: for the digest, the keys and the rows. Without
commits, the fetch p99 of `hubline.toml` fell from 25.7 to 7.4 ms. The target was 0.4 ms over all
processes. **It is not met.**

All figures below are from an 8-core VM whose speed drifted by a sixth between runs, and are single runs unless
stated. The load is `hubline.toml` with 1,600 tables, 2,700 commits/s, 100 fetches/s and three cache nodes of
8.6 GB. CPU time and wake-ups come from each thread's `schedstat` over 10 s.

## Design

| Option | Result |
|---|---|
| A second, batched write path with a group as its unit | Not built. It would repeat the rules for schemas, keys, retries and outcomes |
| **The same future for each write, all on one thread that polls** | Chosen. Writes that are ready in one pass meet in the fill and in the catalog request |
| A timer in front of the catalog request | Not needed. The files of one PUT finish together, and a task that the first spawns runs after the others |
| One commit thread for a node | Too few for a hot table, at 240 µs a commit. The next thread starts at 160 concurrent writes |

A fill has the whole upload to arrive, so fills wait up to 10 ms for each other, and a finished upload sends its
group at once. The shared uploads have their own HTTP connections: in a common pool, a connection that
compaction had opened was driven by a thread at niceness 5.

## Gains

For each commit:

| Step | Write path (µs) | Its wake-ups | Catalog nodes (µs) | Their wake-ups |
|---|---|---|---|---|
| Before | 540 | 1.67 | 507 | 4.0 |
| Commit thread, groups, one decoding, entries up to 4 ms apart | 464 | 1.04 | 491 | 2.9 |
| A direct footer, half the header checks, entries up to 8 ms apart | 422 | 1.13 | 374 | 2.4 |
| Keys locked from the converted rows | 410 | 1.01 | 382 | 2.3 |

The write path is the commit threads and the workers. The first and the last build were also run alternately, three
times each. The last has other work of the same period, in the cache, compaction and the RPC threads:

| | Service (µs) | Wake-ups | Commit p50 (ms) | p99 (ms) |
|---|---|---|---|---|
| Before | 1,840, 1,859, 1,943 | 9.6, 9.5, 7.9 | 99, 101, 92 | 252, 218, 188 |
| After | 1,338, 1,322, 1,468 | 5.4, 5.5, 5.5 | 91, 89, 84 | 144, 140, 125 |

The estimate had been two thirds of the CPU, and that was wrong. At 900 commits/s a node, a pass of 2 ms has two
commits, and the profile is flat: no symbol but `memmove` has over 3%. On a hot table, where a pass has dozens, the
same code takes 240 µs, which suggests cold CPU caches. What remains of 370 µs is the kernel (68, mostly the PUTs),
Arrow's decoding and checks (55), the write's own state machines (35), allocation (28), the HTTP client (27) and Tokio (25).

A first profile showed much time in page faults and TLB shootdowns. That was the experiment's fault: under 4 GiB, a
node returns freed memory at once.

## The poll interval

| Interval | Commit threads (µs) | Wake-ups | Mean latency of 150 closed-loop writers (ms), two runs |
|---|---|---|---|
| Before | | | 76.7, 74.9 |
| None | 406 | 0.95 | 78.8, 76.4 |
| **2 ms** | 460, in a period when the store simulator also took 9% more | 0.71 | 81.4, 79.4 |
| 3.5 ms | | | 87.4, 91.1, with half a core stolen |
| 5 ms | 358 | 0.41 | |

A write waits for about three polls. 300 jobs need a mean under 75 ms, and had 69 on 32 cores, so 2 ms is the most
that fits. At 2 ms the gain is in wake-ups, and none in CPU time was measured. The interval first followed
Little's law from a sample of the running writes. Waves of 100 ms aliased with that sample and turned polling off,
so it now follows the measured durations.

## The second step

The load is the same at 3,000 commits/s on 1,800 tables, with `MIMALLOC_PURGE_DELAY=2000` as on large nodes. A call
graph of the commit threads gave 19% to the PUTs, 11% each to decoding and encoding, 7% to fills and 5% to the
digest. Rounding the arrivals up to 8 ms lowered their time from 295 to 252 µs a commit, and to 50 ms lowered
it to 192. So cold CPU caches cost about a third, and groups that fit the latency recover part of that.

| Change | Reason |
|---|---|
| A write waits for its PUT before it is decoded, instead of after it is encoded | It waits anyway, and the seven writes of a PUT then run one after another |
| Each IPC header is verified once, and a thread keeps its last schemas | Decoding fell from 11% to 5% |
| Plain columns without nulls skip the conversion | It took 3.5% |
| Fills are up to 25 ms apart instead of 10 | The peer threads fell from 39 to 27 µs |
| A thread keeps the encoded descriptions of pages | They took about 4%. The gain was below the noise |

The first four were timed only together: the commit threads fell from 302 to 252 µs, and the mean latency of 220
closed-loop writers went from 76.0 to 76.7 ms. The start and the end of the period were then run alternately, with all other
work of that period. The host stole 0.0, 0.8 and 0.2 cores from the old build, and 0.6, 0.7 and 0.5 from the new:

| µs a commit | Before | After |
|---|---|---|
| Commit threads | 234, 280, 257 | 226, 222, 221 |
| Peer threads | 26, 35, 30 | 23, 24, 23 |
| Compaction and other background work | 96, 106, 101 | 101, 101, 99 |
| The change feed and barriers | 50, 63, 56 | 58, 57, 56 |
| RPC threads, which have almost no fetches to share their wake-ups with | 90, 115, 102 | 113, 114, 109 |
| The first write to the cache's new memory, whose work did not change | 87, 101, 93 | 109, 108, 107 |
| All threads of the cache nodes | 600, 716, 653 | 644, 639, 628 |
| Catalog nodes | 250, 299, 274 | 195, 192, 189 |

Relative to the unchanged row, the commit threads take a quarter less. **A commit still costs 0.83 ms, twice the
target.** The closed-loop mean is now 81 ms, above the 75 that 300 jobs need. It rose with the catalog's longer entry interval.

| Not built | Estimate |
|---|---|
| A writer from the IPC body to the file and the row page, without Arrow | 25 µs, for a second copy of the hash, the row format and the validation |
| An HTTP client of our own for shared PUTs | 17 µs |
| Grouping on the RPC threads, so that commit threads need not poll | As many wake-ups, and 3 ms less latency |
| Ten files to a PUT | 11 µs, for 2.5 ms more |

Two runs of `hubline.toml` on 32 cores had a commit p99 of 557 and 561 ms, which fits the timeout of a fill. A small
commit now waits for a replica for at most 100 ms after its upload. Why a peer was that slow is not traced.

## Overload

The test is `hot-table-writers.toml` with five seconds at three times its rate. The collapse had three causes:

1. The conflict check grew with the age of the base version: see [write-path.md](write-path.md).
2. Nothing bounded the writes of a table but memory. They filled the pools, waited 10 s, and failed.
3. A write that lost a conflict queued again in its client, and its new base version was stale before it was sent.

| Admission | Why not, or why |
|---|---|
| A limit on writes in flight | A slow store needs thousands in flight with no queue anywhere |
| The run-queue delay of the commit threads | It does not see a queue at the leader or for keys |
| **A limit on writes that are not uploading** | Chosen |

The 8-core VM commits about 4,000 a second to one table with the generator and the store on the same cores, so it
cannot drain the burst at 5,000.

| Rate | Build | Landed in the period | Given up | Fragments at the end |
|---|---|---|---|---|
| 5,000 | Before | 1,077/s | 194,641 | |
| 5,000 | Commit groups | 2,051/s | 152,954 | |
| 3,000 | The index and admission | 3,850/s | 0 | 51,654 |
| 3,000 | With faster compaction, on a slower host | 3,843/s | 235 | 3,004 |
| 3,000 | With retries ahead of the client's queue, on a host that was slower again | 3,842/s | 275 | 2,742 |
| 2,000 | The same | 2,563/s | 0 | 6,748 |
| 2,500 | The last build, with 100 fetches/s in place of 5,000 | 3,215/s | 0 | 10,345 |

Throughput no longer collapses. But in the three runs before the last, the machine stayed near saturation, and the commit p99
was still over its limit 15 s after the burst. The gain of the third fix was not shown by itself. In these runs a
second node took a large share of the writes, apparently because the primary changed when the table gained a replica.

The last run had one primary and idle cores. Its commit p99 was back under 200 ms five seconds after the burst. From
its 19th second on, many fetches missed (21% of all). The table had by then grown to about the memory of one node,
which is the likely cause; it was not traced. [contended-keys.md](contended-keys.md) has the causes that remained.

## Bulk loads

A report of under 20 MB/s, with commits of a tenth of a node's memory, did not reproduce. With one 47 MB commit in
flight on nodes of 480 MB, the earlier build loaded 87 MB/s. Staging eight files at a time instead of four gave 103
against 92. With a larger window of commits in flight and four files, three nodes loaded 230 MB/s, and 116 on nodes of 190 MB.
