# Silent and slow cache nodes

## Problem

A client left a node only after a ping had gone unanswered for 300 ms, and a peer after 2 s. Until then every fetch paid a
hedge, from a budget that an election also drains, and a hedge could not load rows. A node that was stopped for 40 of every
100 ms was never left. `slow-nodes.toml` had 11 to 13 degraded seconds for it, and `zone-loss.toml` 1 to 3 among pinned fetches.

## Method

The runs here are scaled down (250,000 rows, or 200,000 at 10,000 fetches/s), with real-time priority on a saturated machine, and
one run each. Its stalls degrade seconds by themselves, so counts and traces are the evidence. `PENNON_BENCH_LOG` gives the traces.

## Changes

| Change | Before | After |
|---|---|---|
| One `HealthMonitor` for clients and peers. A late call starts a ping, and a node that then answers nothing for 4 ms is stalled. Its reads move with no budget | A paused zone: commit maximum 1,465 ms | The first client left the zone after 15 ms. Commit maximum 951 ms, in a run that also had a faster failover |
| Late pings add to a penalty, and a node with a high one is avoided | Slow cache node: 9,075 hedges, p99 10 to 15 ms in each of its seconds | 483 hedges, and no degraded second. Two more runs were disturbed by 8 stolen cores |
| The fetches that an election releases run at three times their arrival rate (`fetch/backlog.rs`) | 132 late pinned fetches, all within 110 ms of the release | That second was not degraded among pinned fetches |
| A node with a warm disk marks its refusals after a start, and clients repeat them. The planner waits 3 s for the other nodes | `full_restart_refuses_fetches`: 7,927 refused | None. The two parts were not measured separately |
| The listeners open after the disk is read | Commit p99 of 380 to 590 ms in the second of each restart | 370 to 470 ms: little or no gain |

## Wrong guesses

- **The late pinned fetches of a paused zone were not hedges that came too late.** None was scheduled in the first 750 ms. They queued behind
  the 1,300 `latest` fetches that the new leader's first barrier released, in the nodes and in the client's thread.
- **The 1,500 failed fetches** of the first `zone-loss` runs did not repeat. Their number fits the `latest` fetches that waited over the
  timeout of 1 s during the earlier election of 1.2 to 1.4 s.
- **A stopping cache node needs no message to the catalog.** It finishes its requests and refuses new ones, which costs a client one
  round trip.
- **The accept queue was not the main cause of the slow commits in a rolling restart.** The process listens about 300 ms before it has
  joined the cluster, and writes that arrive then probably wait for that. Refusing them was not tried.
- **Failovers with no limit at all** broke the bound of 1,200 attempts for 1,000 refused fetches, by one. They now stop while the last
  answer was `Overloaded`, and each displaces a retry.

## Options that were not built

| Option | Why not |
|---|---|
| Avoid a node from its first late fetch | A miss or a slow barrier would move a table to its second copy. Waiting for the ping affects 6 ms of one zone's fetches, 0.2% of a second |
| Ping a slow node at a fixed rate | 40,000 separate clients would send it 4 million pings a second. A ping replaces a read that avoided the node |
| Probe with a copy of the fetch | It would also find a slow disk or a lagging feed, but keeps the node's whole load on it. Hedges cover those at 7 ms a fetch |

## A zone with delay or loss

`benchmarks/impaired_zone.py` puts one zone in a network namespace behind a packet relay, for 20 s.

| Zone | Before: degraded s, hedges | After |
|---|---|---|
| 20 ms of delay | 1, 12,989 | 3, 170 |
| 2% loss | 0, 1,272 | 2, 370 |
| 20 ms of delay, with the leader | 20, 6,075 | 3, 455 |
| 2% loss, with the leader | 10, 1,963 | 1, 318 |

The later build also moves [a slow leader](failover.md), which is what removes the degraded seconds with the leader. It was
compiled at optimization level 1. Both of its runs with delay **miss** the limit of 2. In the first row's run, the late fetches of each
degraded second were on all four unimpaired nodes in the same 20 ms, which points to a stall of the machine. No run was on an idle one.

## Pings on a full link

Each late request starts pings, 10 ms apart, and on a full link every request is late. A fixed budget was rejected: by the penalty's arithmetic, a node that stops for 30 of every 100 ms stays slow only at over 20 pings a second.
But some of that node's pings are prompt, and on a full link none is. So after two late pings in a row, a slow node's next one waits for four times their round trip, up to 400 ms.
At a round trip of 40 ms that is 5 pings a second in place of 20. A further stall of such a node is found later by that interval. It has not run with 300 writers on one machine.

**Its effect on `slow_cache` is not known.** On a busy machine at 12,000 fetches/s, alternating runs had 13 and 10 degraded seconds with it, and 1 and 8 at 578133bc. Only the run with 1 was valid:
the generator's p99 start delay was 11 to 252 ms in the others. With 20 ms of delay or 2% loss in one zone, one run each of `benchmarks/impaired_zone.py` had no degraded second.

## Whole workloads

One run each on the idle machine, on `d53cd7a3`, which also has the catalog's changes. No fetch failed.

| Workload | Degraded seconds |
|---|---|
| `zone-loss` (its first 90 s) | 1 for each event, and none among pinned fetches. At the kill 14 pinned fetches were late, where about 17 would degrade the second |
| `slow-nodes` | None for the slow cache node, and 1 for each other event |
| `rolling-restart` (its first event) | None |

## Limits

- A node that answers pings promptly and fetches late is hedged, but not avoided.
- A shard with one copy waits 300 ms for its silent node, and then for the store.
- Stock Lance and REST clients have no failover, and get the refusals of a restarting node.
