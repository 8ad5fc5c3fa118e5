# The second in which a zone dies

**Problem.** `zone-loss.toml` failed three of three runs: 3 to 23% of the pinned fetches were late in the second of `kill_zone`, and none in that of `pause_zone`.
So the cause was something that only a death does. `PENNON_BENCH_LOG` gives each late fetch's start and end.

| Cause | Evidence | Change |
|---|---|---|
| The bench deleted the dead nodes' files on the survivors' disk | On ext4 with `discard`, unlinking 2.5 GB delayed every direct 8 KiB read by 14 to 28 ms for 0.4 s | The directory is deleted at once, and the blocks are freed 2 MiB at a time. That left 26, 23 and 20 late pinned fetches of 1,750, where 17 are allowed |
| A client released all sockets of the dead nodes at once | Those fetches began 50 to 65 ms after the kill, when the kernel closed the dead processes' sockets, and ended together on all four nodes. A run on tmpfs had the same stall. In isolation, closing 750 such sockets takes 9 to 15 ms, and reading their end 2 | A failed connection is closed for its callers at once, and its socket is released at a random time within 1 s |

**The second change has not run with the whole workload.** On 8 cores and tmpfs, with other commits between the builds:

| Run | Before | After |
|---|---|---|
| 200,000 rows, four kills: late fetches of any kind in each kill's first 300 ms | 58, 80, 67, 66 | 30, 19, 35, 83 |
| The same with twice the connections: late pinned fetches in each kill's second | 0, 28, 45, 0, with the same stall | 2, 0, 0, 2 |
| 20,000 tables before and 40,000 after, 2,000 connections: late pinned fetches in the kill's second | 13 and 22 | 0 |

The first is a change of the load generator: a real zone's disks are not the survivors'. A generator that deletes gigabytes at once on a shared disk will still degrade that second.

**Wrong guesses.** The dying processes keep their sockets open for 50 ms while their memory is freed, but hedges cover that as they do a pause.
A run with 400,000 rows passed, because its files and its stall were smaller.

## 100,000 tables

One run of `many-tables-zone-loss.toml` at 033d1fd0, before the second change, **failed**, with no violation and no failed fetch. Its counted p99 was 9.9 ms.

| Second | Late pinned fetches of 4,000 (40 allowed) | Cause |
|---|---|---|
| The pause | 200 | Not traced. With 8,000 tables at the same rate there were 1 to 23, mostly in the 30 ms after the election |
| The kill | 366 | Probably the release of 5,000 sockets on one thread |
| 12, 17, 22 and 32 s after the kill | 71 to 210 | Not traced. The two cache nodes that returned after 15 s refill on the shared disk. The period of 5 s is that of the kernel's writeback, and a run on tmpfs did not have it |

- Releasing the `latest` backlog at 1.5 times its arrival rate in place of 3 gave 8, 9 and 1 late pinned fetches against 23, 1 and 6. It was not kept.
- A client asks for all placements if the answering node has restarted since its epoch. It now does so 1,024 at a time. That was found by reading, and its gain is not measured.
- **What stands in the way.** A fifth of that workload's fetches open a table, on background threads of low priority. In the log of slow requests of a run on 8 busy cores, that stage was usually
  the longest, at 13 to 25 ms. The return of the empty zone degraded one pinned second there. Building the index and the keys of the smallest tables on the fetch's thread is the next thing to try.

## A zone that returns

On 15 machines at 200,000 fetches/s, a zone that came back from a partition of 75 s cost 40 s and a million failed fetches. Its five nodes got the histories of all their open tables at once, in batches of 16 MiB,
which saturated the leader's link until the healthy nodes lost their sessions. And they were listed as reachable from their first heartbeat, so clients sent them fetches that could only wait.
What such nodes have missed is now paced, and they stay unreachable until they have applied it. Other sessions are not paced, since a failover during a bulk load also renews large deltas.
**Neither change has run on separate machines.** The pages of the missed commits still arrive later, from peers.

## Restarts

A starting node listened for about 300 ms before it had joined, which takes four store requests, and writes waited for that. It now refuses RPC handshakes until then, for at most 3 s: without that limit, no node relayed `force-admit` after a restart of all nodes.
The commit p99 of each 13 s of `rolling-restart.toml` was 112 to 119 ms during the restarts, in one run. It had been 370 to 470 ms in the second of each restart, so the two figures have different windows.

## A zone with delay or loss

`benchmarks/impaired_zone.py` on 8 reserved cores had no degraded second in one run each of 20 ms and of 2% loss, with and without the leader in that zone.
Nothing was changed for it: the earlier 3 seconds came from a saturated machine and a build at optimization level 1.

## Transfers on noisy machines

On separate machines the leader gave way five times in three minutes with no fault. The guess was that all voters were equally noisy. Their samples showed episodes in which one voter lost
40 to 50% of its cores to the host, and the last two transfers each left that voter. Two earlier ones, as the load began, gained nothing. No backoff was added.
A transfer there takes 25 to 60 ms, and a cache node needs about five more round trips until its first barrier. Sending the renewal of its subscriptions with the opening of the session would save one.

## Full runs

On an otherwise idle 32-core EPYC VM, without link-time optimization. Latencies are p99s in ms, and no answer was wrong. Three runs of `zone-loss.toml` at `9b52a25b`:

| Result | Cores stolen | Fetch | Commit | Failed fetches | Degraded seconds of events | Other degraded seconds, with the late share |
|---|---|---|---|---|---|---|
| Passes | 0.00 | 2.6 | 132 | 0 | 2 | None |
| Fails | 0.16 | 301 | 502 | 1,717 | 4. Pinned: 2 for the pause and 1 for the kill (limits 0) | 0 (50%), 93 (89%), 94 (47%), 104 (4%) |
| Fails, with 377 in the worst 10 s | 0.01 | 27 | 371 | 0 | 2 | 3 (21%), 5 (13%), 93 (23%), 94 (61%) |

Both failures include seconds 93 and 94, which are 18 s after the dead zone's return. The cause was not traced.

One run of `rolling-restart.toml` at `8beb6684`, with 0.08 cores stolen, fails. The restarts have 1 degraded second (1% late), and the drain 2 (34% and 12% late, in seconds 118 and 123).
Its fetch p99 is 3.8, with no failed fetch. It has 877 fetches a CPU-second, where `553c9389` had 1,514 and 1,370 on another VM. The two were not run side by side.
