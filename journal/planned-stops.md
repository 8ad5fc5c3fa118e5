# Planned stops

## Problem

`rolling-restart.toml` allows no degraded second. One run at `8beb6684` had three, and the benchmark of an upgrade had two to seven. A second is degraded once
all fetches stall for 25 ms, or the `latest` ones for 35.

## What was not the cause

`PENNON_BENCH_LOG` gives each late fetch, which was set beside the nodes' logs and `/proc/diskstats`. All runs are of 578133bc or close to it, one each.

| Run | Degraded seconds | Late fetches |
|---|---|---|
| The whole workload on an idle machine | 0 | The worst second had a p99 of 8 ms. So no regression was found, and the failed run is not explained. In other runs there, the host stole 6 to 19 cores for 10 to 20 s, which a run's mean hides |
| 400,000 rows on 8 cores, on the disk of other work | 4 | None of those seconds was within 5 s of a stop or a start. The three largest groups each met 230 to 300 MB of that work's discards, with reads of 7 ms |
| 27 restarts on tmpfs, with the limit lowered to 8 ms | 7 | All between seconds 37 and 60, beside restarts and between them. The first and the last nine restarts had none. A transfer of the leadership delayed `latest` by at most 16 ms |

The first guess was that cleanup's deletions made the disk discard, at the journal's period of 5 s. Cleanup deletes nothing in the first six minutes, and that file system has no journal.

On 15 machines a node copied 4.7 GB after a clean restart. It had lost no page: the planner gave it other shards while it was warming.

## A change of leader with many tables

With 20,000 tables, each of six cache nodes had 4,500 open. The new leader took 4.7 ms to renew each node's subscriptions, under the state's lock and the feed's, and every barrier waited for all six.
The largest symbols were the lookup of each table and the cache miss on its record. Each table also got a `CaughtUp` event, which an installed one ignores.

| Option | Result |
|---|---|
| The node names a log index, and gets the tables that changed after it | Not built. It would take no time for an unchanged table, but the feed counts events and not log entries |
| The feed keeps each table's version beside its subscribers | Not built: a second copy of the heads, which a restarted voter must first fill |
| **Compare with a copy of the state, on the connection's thread** | The nodes are compared in parallel. The feed records the tables that change meanwhile, and only those and the outdated ones are read under the lock. A renewed table gets no `CaughtUp` |

The leader was restarted every 3 s for 25 s, under 3,500 fetches and 300 commits a second, on 8 cores and tmpfs. The other 24 cores were saturated. The builds ran alternately.
The time is from the end of one leadership to the last node's session with the next leader:

| Pair | Before: median ms (range) | Degraded seconds | After | Degraded seconds |
|---|---|---|---|---|
| 1, the first with a profiler | 39 (29 to 55) | 7 | 18 (16 to 20) | 0 |
| 2 | 86 (76 to 106) | 11 | 29 (22 to 43) | 1 |
| 3 | 41 (29 to 56) | 8 | 22 (14 to 43) | 1 |

The two parts of the change were not measured separately.

## What stands in the way

- The comparison still visits every open table, on at most 8 threads. By these figures, a hundred cache nodes with many tables would still have a degraded second.
- A drain with 20,000 tables had 4 degraded seconds on 8 cores and tmpfs, in one run. The slow fetches waited 50 to 80 ms for an index or for the disk's threads, on all nodes at once. It has not run on an idle machine.
