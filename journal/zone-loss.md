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

A traced run at 578133bc failed too, with a p99 of 9.9 ms and no failed fetch. The pause had 5% late pinned fetches and the kill 4%, and seconds 50 and 55 had 2% late fetches.

| Period | Trace |
|---|---|
| After the election | The disk's mean read rose from 0.2 to 2.3 ms while the `latest` backlog was released |
| The kill | The dead leader's sockets closed after 200 ms. The time that fetches waited for indexes rose 30-fold, as second copies opened their tables |
| Second 50 | The disk read 610 MB/s for 0.5 s. Two thirds of the late fetches were marked as misses, and the logged ones had waited mostly for an index |

The keys of a table that a fetch opens are read in the disk's queue of maintenance, behind copies and merges. Reading them at the fetch's priority was not tried: the p99 was the same at 033d1fd0, which did so.

## A zone that returns

On 15 machines at 200,000 fetches/s, a zone that came back from a partition of 75 s cost 40 s and a million failed fetches. Its five nodes got the histories of all their open tables at once, in batches of 16 MiB,
which saturated the leader's link until the healthy nodes lost their sessions. And they were listed as reachable from their first heartbeat, so clients sent them fetches that could only wait.
What such nodes have missed is now paced, and they stay unreachable until they have applied it. Other sessions are not paced, since a failover during a bulk load also renews large deltas.
The pages of the missed commits arrive later, from peers. With both changes, the return and a second zone's loss still failed 0.3 to 1 million fetches there.

### Connections that stay silent after a partition

`benchmarks/returning_zone.py` cuts a zone off for 40 s, and kills another 10 s after its return. The plan was to copy the missed rows first and unpaced. But its first run failed 244 fetches with
no miss and no store load, 6 s after the returned nodes were warm. They were timeouts with no error, which ended 26 s after the return.

TCP doubles its retransmission timeout: from 0.2 s, it sends again after 25, 51 and 102 s. So each connection that had carried a call into the cut stayed silent, for up to the cut's length, while the node answered pings
on the one connection that their timeouts had replaced. Hedges hid that until the other copy died. Copies between peers use such connections too, with a timeout of 30 s. After the cut of 75 s on separate machines,
that silence would have lasted for 27 to 50 s, which covers both bad periods. This is inferred from the timing and from the fix's effect: no socket's state was recorded.

| Option | Verdict |
|---|---|
| While a node is down, each failed ping counts as a timeout of its connections with an unanswered call | Chosen. They close after 2 s without a byte, so a slow transfer and an idle connection stay |
| A short `TCP_USER_TIMEOUT` | Not built. It also closes a connection whose reader only applies backpressure, and a lost reply leaves the caller's side open |
| Close them when the node returns | Not built. Their calls would fail then, which marks the node as down again |
| A returned node serves its old rows while it warms | Not built. It warms within 10 s here, and copies only the extents that it lacks |

Three alternating runs of each on 8 reserved cores of a busy machine, with 8,000 fetches and 1,600 commits a second, and links of 300 MB/s that stall for 2 to 30 ms a quarter of the time.
The second build also has [the pacer's new signal](refills.md#a-noisy-link) and [the planner's rules](placement.md#copies-that-do-not-repay-their-bytes), whose parts were not separated. No answer was wrong.

| | 578133bc | 190182e3 |
|---|---|---|
| Failed fetches | 37, 599, 1,372 | 0, 0, 0 |
| Seconds with a p99 over 60 ms after the second zone's loss | 1, 4, 5 | 0, 0, 0 |
| The same between the cut's first second and that loss | 0, 1, 1 | **3, 0, 1** |
| Misses | 0.041%, 0.016%, 0.024% | Under 0.001% |
| MB copied in the 7 s in which the lost copies were replaced | 478, 443, 443 | 929, 1,130, 1,202 |
| The median second's p99 then, in ms. It is 27 to 30 without copies | 36, 36, 33 | **48, 39, 49** |

A fourth run of the second build is left out: from second 30, before any copy, all 32 cores of the machine were busy. It refused 2,531 fetches, and had 28 such seconds.
With 15 s between the return and the kill, 578133bc failed 244 fetches in one run, and none in one with narrow rows, whose hedges had ended 1 s before the kill.
The leader did not give way at the return in any run, so its change on separate machines is not explained.

### A slow disk that holds the only copy

On separate machines with 100 GB on disk, one node wrote 57 MB/s during the cut, with no copy and 1 MB/s of compaction. It coordinated fetches of a table with several shards. Whenever the node of another shard
did not answer within 1 s, it loaded that shard's whole extents, 174 a second, and 135 of them from peers. So the slow disk got far larger reads than those that it had failed to finish.
A node with an overloaded disk now gives a peer an extent only from RAM, and the peer reads the store. Its gain is not measured.

Paced copies keep their floor of 32 MB/s on such a disk. One refused 1,400 fetches a second while no node copied more than 18 MB/s, and only a second copy ends that.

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

Three more runs at `578133bc` sampled the disk and the CPU four times a second, and the nodes' metrics each second:

| Result | Cores stolen | Fetch | Degraded seconds of events | Others | The returned nodes were warm at |
|---|---|---|---|---|---|
| Unknown: the sampler failed on a second with an infinite p99 | 196 s of waiting for the host | | | | |
| Fails | 0.42 | 10.0 | 2 | 0 to 2, while the host took 6 to 19 cores and a disk read took up to 9 ms | 93.1 s, with a p99 of 3 to 4 ms |
| Passes | 0.00 | 2.8 | 2 | None | 88.3 s, with a p99 of 2 ms |

So the report of the overhead, the sweep and the end of the refill cause no stall by themselves, and **the stall of seconds 93 and 94 is neither reproduced nor explained**. Discards were steady at 120 a second.
A run's mean hid the stolen cores, so the report now has them for each second.

One run of `rolling-restart.toml` at `8beb6684`, with 0.08 cores stolen, fails. The restarts have 1 degraded second (1% late), and the drain 2 (34% and 12% late, in seconds 118 and 123).
Its fetch p99 is 3.8, with no failed fetch. It has 877 fetches a CPU-second, where `553c9389` had 1,514 and 1,370 on another VM. The two were not run side by side.
