# A burst on a table with contended keys

## Problem

`hot-table-writers.toml` at 5,000 commits/s, tripled for 5 s, never recovered on 32 cores. It gave up 3,849
commits and ended with a p99 of 21 s, on 7 busy cores. 2.25% of its commits write one of 32 keys, so they
decide the p99. A key gets 3.5 commits a second, and 10.5 in the burst.

An 8-core VM cannot carry that load, so two forms stood in for it. Each has the same rate on each key.

| Form | Settings |
|---|---|
| Full rows | `write.rate=2000 write.key_overlap=0.125 read.rate=500 duration_s=35` |
| Full rate | `write.rate=5000 data.vector_dims=16 data.text_bytes=64 cache.ram_ratio=50 read.rate=500 duration_s=24` |

## The arbiter

| Cause | Change |
|---|---|
| Every write scanned all waiters three times under one lock, and each waiter scanned the older ones every 25 ms | A queue for each key. A release wakes only that key's waiters |
| Each commit of a key rejected all its waiters, and all retried | A first attempt is still rejected at once. A retry is rejected when it is first in its queue, or after 1 s |
| A key was locked during the upload, so it admitted about 7 commits a second | A retry with unchanged rows uploads while it waits, and the next retry takes that file |

Rejecting one loser at a time had been ruled out, because losers that never retry delay the rest by a
timeout each. The queue now falls back to rejecting all when one reservation expires.

Uploading before the lock for every write was rejected by reasoning. Writers that derive their rows from a
read would waste an upload and a cached page on each attempt. One unchanged retry is the evidence that a
writer does not. Such writers gain nothing from the reuse, and keep the limit of one commit for each upload.

The three changes were measured only together, in one run each of the form with full rows:

| | Commit p99 | Conflicts | Back under 750 ms |
|---|---|---|---|
| Before | 8,159 ms | 81,476 | 23 s after the burst |
| After | 309 ms | 4,375 | It never exceeded 537 ms |

With `write.key_overlap=1` at 2,000 small commits a second, each key took 28 commits a second at a p99 of
557 ms. On 32 cores the burst then gave up no commit, and its p99 was 250 ms five seconds after its end.
During the burst it was still 5.5 s, with 10 busy cores.

## The limits behind it

**The lock of the history.** A queued write has an old base version, and its check took a fifth of the commit
threads' time, under the lock that the change feed and every other write took several times. A check of
over 256 versions now runs on a clone, and the head's definition is read without the lock. The commit
threads' wake-ups fell from 0.41 to 0.19 a commit.

**The undo log.** Fetches stalled for 120 ms in the same second of every run. The log's hash map doubled at
458,752 keys, into 42 MB of fresh memory, on the feed's thread. It is now split into 256 shards, and the
stall is gone. The map of displaced keys and the locator's vectors still double. They are far smaller here.

**Admission.** My guess was that waves of 1,500 writes, and waiters for keys, filled the table's limit of 1,024.
These runs are of the form with the full rate, on a host that stole at most 0.3 cores:

| Build | Commit p99 (ms) | Maximum (ms) |
|---|---|---|
| Before all changes | 3,129 | 12,840 |
| The arbiter, the undo log, and 4,096 writes for 250 ms (4ac93c3) | 524 | 2,315 |
| And checks outside the lock | 281, 276 | 1,498, 1,295 |
| And no limit for waiters and retries | 274, 1,139 | 1,993, 4,575 |
| **The same without the 4,096 for 250 ms** | 432, 334, 319 | 1,461, 794, 1,001 |

With 0.6 to 0.9 cores stolen, the last three builds had a p99 of 643 to 2,507 ms, in no clear order. A longer
queue refuses fewer writes but slows the keys, so the allowance was removed. The exemption of waiters showed no gain
by itself, since no run had enough of them. It stays, because otherwise one overloaded key stops its table.

**Placement.** The only table of a cluster moved between its three nodes all the time: 8.7 GB were copied in a
minute, for about 2 GB of rows. Its replaced rows lower the reported capacity of whichever node holds it, so the empty
node always looked better. A move that only swaps the roles of two nodes is now skipped, and 17 MB were copied.
With `data.rows=200000`, 2,000 fetches/s and 60 s, the form with full rows then passed, burst included.

## Open

A table is split only from two million row ids on. With 500,000 initial rows, the form with full rows outgrew
its node, and 3.7% of its fetches missed while two nodes had room.
