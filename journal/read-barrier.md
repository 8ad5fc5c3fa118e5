# The read barrier

**Problem.** In traces of `hubline.toml` the barrier was the largest part of 60% of the fetches over 15 ms:
3.9 ms at the median and 14.6 ms at p99. One idle client's `latest` fetch took 1.3 ms, and the catalog used
over a core at 6,000 fetches/s. There were three causes. Tokio rounds timers up, so an interval of 2 ms
lasted 3, and the leader's spacing of 15 µs lasted 1 ms. A lone client waited for an interval that nobody
shared. And a barrier was two round trips in sequence, with a request to every follower.

All figures below are single runs on an 8-core VM, where a wake-up costs about 90 µs of CPU time. The
host's speed varied by half between runs, so counts of wake-ups say more than times.

## Each step

One client in a closed loop, and three cache nodes at 4,000 fetches/s (half `latest`) and 85 commits/s.
Each row adds to the previous one.

| Step | Closed loop: fetches/s, median | 4,000/s: service cores | Wake-ups a ms, catalog and its client's thread |
|---|---|---|---|
| None | 750 | 1.70 | |
| A timerfd, spacing only for concurrent readers, no spacing at the leader, a connection of its own | 1,353, 0.68 ms | 1.65 | 11.5 |
| One round trip | 1,706, 0.53 ms | 1.60 | 9.0 |
| The only active RPC thread sends its barriers itself | 2,379, 0.37 ms | 1.27 | 5.6, and 0.8 more on the RPC threads |
| For comparison, a pinned fetch | 5,918, 0.14 ms | | |

Repeats of the last step on a slower host took 1.7 to 2.1 cores, so the aim of one core at 4,000 fetches/s
is missed. What remains is mostly wake-ups: the RPC thread's for each fetch, two voters' for each barrier,
and a Raft entry for each commit.

## One round trip

The proof of leadership needs a quorum that shows no higher vote at some time after the read began. It does
not need the leader to ask, nor any order among the answers. So the leader gives the cache node its voter
sets and a ready-made request for each follower, which names the follower, the cluster and the leader's vote.
The node asks the leader and the fewest followers at once: two requests with three voters, where there were three.

The leader skips its own confirmation only if the node's quorum id, the term and the index of the membership,
is current. Anything unusual falls back on the old path, so a node that reaches only the leader still reads.

Two new scenarios suspend a leader and a cache node together while the rest moves on. 500 and 200 seeds pass.

| Planted weakening | Seeds of 100 with a stale read |
|---|---|
| A voter confirms any leader | 91 |
| A restarted voter confirms before it has restored its vote | 17 |
| The leader accepts the quorum of an earlier membership | 86 |

## What failed

| Option | Result |
|---|---|
| An interval of 1 ms | With the CPUs saturated at 45,000 fetches/s, rounds rose from 1,000 to 1,700 a second and the p99 was 17 and 23 ms against 14. From disk, barriers took 41% of the service's CPU time. Two runs at 2 ms had the same p99 as two at 1 ms, with 0.15 cores less. At 4,000 fetches/s the interval made no clear difference. 1.8 ms keeps the added latency under a round trip and 2 ms |
| Avoiding a follower once it is 1 ms late | On a saturated machine both followers were often avoided, and the leader confirmed thousands of barriers itself. A follower is now avoided only if the fallback beat it |
| A thread for barriers on each voter (the commit "Run read barriers on the thread that waits for them") | Meant to keep barriers from waiting behind a worker's long task. 0.40 ms against 0.37 for one client, and under load the p99 was better in two pairs of runs and worse in three |
| Sending every barrier on its own connection | Not run: a barrier could overtake a change of subscriptions, which ends the session. It follows an unconfirmed change on the session's connection |

Changing the timing also dealt the simulation new histories, which found three older faults. Cleanup deleted a
deletion file that a restore had named, in a form that cannot be decoded, between the check and the mark (1 of
200 seeds). A repeated
deregistration left the copies of an earlier attempt for as long as their tag lived (2 of 200 seeds). And the
checker took a foreign directory that corruption had emptied for one that was still foreign (1 of 300).

## Rounds that cost less

From disk, at 6,000 fetches/s, barriers still took 41% of the service's CPU time: each node sent about 500 a
second for two fetches each. [catalog-threads.md](catalog-threads.md) has the voters' side, where barriers
got their own thread after all, since the other work no longer runs on a shared runtime.

| Change | Result, one run each |
|---|---|
| Rounds start at multiples of the interval in Unix time, so that a voter answers several nodes in one wake-up. The clock affects only the cost | Not measured apart from the next row. Polling threads miss those times by up to a poll |
| A node with many connections and under 2,200 such fetches a second doubles the interval, and under 1,100 triples it | At 4,000 fetches/s, the voters' barrier threads woke 890 times a second, not 2,460. From disk they take 0.08 cores, and the fetch p99 rose from 5.2 to 8.7 ms |
| A round that succeeds also releases the callers of earlier rounds | Not measured. One slow round delays its callers by at most an interval |
| A barrier no longer follows unconfirmed changes of subscriptions on the session's connection | Not measured. On a returning node, every barrier had queued behind the histories of tables |

With few connections the interval stays short: their rate may be low only because each waits for its last
reply, and a longer interval would lower it further.

**Who sends.** I expected the hop through the catalog client's thread to be the largest cost, and let whichever
RPC thread found a round due send it. Two nodes at 60,000 fetches/s, polling every 1 ms, alternately:

| Sender | p50 (ms) | p99 (ms) | p99.9 (ms) | Service's cores |
|---|---|---|---|---|
| The first RPC thread | 3.52, 3.42 | 7.36, 6.97 | 9.3, 9.0 | 3.19, 3.01 |
| The catalog client's thread | 3.21, 3.15 | 6.66, 6.82 | 9.8, 12.2 | 3.19, 3.15 |

The system calls cost the same on either thread, and a polling thread sees the replies a whole pass later. On
32 cores, `hubline.toml` had a p99 of 9 to 10 ms in quiet seconds with the first design (`127e6b9`), against 7.2
before it. So only a lone RPC thread sends its own barriers, as before.

**All changes together**, with those of the catalog's threads, alternately with `9960872`. The host's speed varied.

| Load | Old | New |
|---|---|---|
| One client in a closed loop: median `latest` fetch (ms) | 0.24, 0.23 | 0.25, 0.18 |
| 4,000 fetches/s and 83 commits/s: the service's cores | 1.14, 0.91, 0.68 | 0.60, 0.72, 0.71 |
| The same: fetch p99 (ms) | 3.9, 3.5, 3.2 | 7.2, 7.2, 7.2 |
| The same: the generator's µs a fetch, which follows the host's speed | 50, 41, 31 | 31, 38, 37 |

On a host of equal speed the gain is 12 to 20%, and the new commit includes other work on fetches and commits.

## Spacing by measured load

At 5,000 fetches/s on 32 idle cores, the p99 of `latest` was 6 to 7 ms and that of pinned fetches 0.8. The
interval of 1.8 ms, tripled on a lightly loaded node, was the whole difference. The leader also added 60 µs for
each session, busy or not: 18 ms at 300 nodes. And a lone reader ignored the leader's interval, so 300 of them
in closed loops had no limit at all.

`BarrierSpacing` replaces the fixed interval, its factor and the exception for lone readers with two rates.

- **The leader's requests a second.** Each window multiplies the interval by that rate over 17,000. The rate
  falls no faster than in proportion to the interval, so the interval settles without overshooting. Above 1.25
  times the target it jumps to 60 µs for each session, because a saturated leader sees only the rate that it
  can serve, and would otherwise raise the interval slowly. In a unit test's model, 100 and 300 busy nodes, and 20
  busy among 280 nearly idle ones, stay between 15,000 and 18,000 requests a second.
- **A node's concurrent reads a second.** A lone reader in a closed loop counts none. The intervals are 1.8 ms and
  its half and quarter, since an interval that varied freely would end the alignment between nodes.

| Option, rejected without a run | Reason |
|---|---|
| Only the voters' load | They cannot tell the two cases apart. Unspaced, 5,000 fetches/s send up to 2,500 rounds a second, and `hubline.toml`'s four nodes send 2,200 at 1.8 ms. A budget with slack for the first would be spent in full by the second, and an interval of 1 ms had already cost too much there |
| The busy time of the leader's barrier thread | It would follow the machine's capacity, but the simulation shares one runtime and must be deterministic. The target of 17,000 is the earlier bound, not a measured capacity, so 100 nodes that are all busy still wait up to 6 ms |

The only runs so far shared 32 cores with builds (load averages of 80 to 240), so their latencies say nothing, and
stalls merged some rounds. At 5,000 fetches/s and 100 commits/s on four nodes:

| | Old, two runs | New, one run |
|---|---|---|
| Wake-ups a second of the leader's barrier thread | 470 to 580 | 980 to 1,100 |
| Cores of the three voters' barrier threads | 0.06, 0.05 | 0.08 |
| The service's cores | 1.37, 1.21 | 1.37 |

In the new run, starved RPC threads shed 718 fetches, 262 of them pinned. Nodes under 10,000 concurrent reads a
second send more rounds than before, which will cost most in `disk-tier.toml`.

On an idle machine, 7a552d0 and 37f4610 were then timed alternately, three times each and without link-time optimization. They also differ in the
encoding, the shards and the failure detector, so the change's own share is not known.

| | 37f4610 | 7a552d0 |
|---|---|---|
| p99 at 5,000 fetches/s, ms | 7.36, 7.29, 7.36 | 3.10, 3.17, 3.23 |
| p50, ms | 2.35, 2.35, 2.37 | 1.85, 1.85, 1.86 |
| Fetches a CPU-second at that rate | 5,444, 5,462, 4,954 | 3,505, 3,393, 3,452 |
| `hubline.toml`: p99, ms | 9.5, 9.0, 109 | 34.3, 9.9, 18.9 |
| Its fetches a CPU-second | 15,885, 15,802, 14,721 | 14,317, 14,713, 13,803 |
| Seconds that the machine waited for its host's CPUs | 10, 10, 189 | 131, 10, 86 |

So the goal of 1.5 ms is missed, and light load costs half a core more. The 7% that `hubline.toml` loses in its one undisturbed run is not traced.

## The p50 of 1.85 ms was the generator's

One worker sends all of 5,000 fetches/s, and from 4,000 a second a worker polls every 1.2 ms. A fetch then starts 0.6 ms late on average, and its
answer is read a whole poll later. With `--workers 2` neither polls, and the p50 was 0.31 to 0.39 ms in three runs, old build and new alike. The generator is unchanged,
since other workloads' figures depend on it. The one run that had the machine to itself gave a p99 of 3.3 ms for `latest` and 2.0 for pinned fetches, on a host that delayed the generator's
own starts by 0.6 ms. So the goal of 1.5 ms is not shown. That run had 2,997 fetches a CPU-second: the voters' barrier threads took 0.22 of 1.67 cores,
and the Raft threads 0.17.

## Waiting for one table

A barrier waited for the node's whole feed, so one table's bulk commit, or a stall of the catalog client's thread, delayed every `latest` fetch.

- The request carries the node's count of applied events, and the reply names the tables of the later ones. The leader keeps the table of each session's last
  1,024 events for that, back to the last change of the metadata. A round now ends with its reply, and only the callers that need the feed wait for it.
- Only a barrier whose events have all been applied counts for session consistency and for the age of the metadata.
- If the catalog client's thread has not started a round 1 ms after it was due, an RPC thread sends it.

The simulation's `latest` reads use the table's barrier. No run measured either change by itself.

| Option, not built | Reason |
|---|---|
| Reading rows while the barrier is in flight | The lookup and the copy take 15 µs, against 200 µs for the round trip. The reply would be cold again when it is sent |
| Every RPC thread sends its own rounds | "Who sends" above found no gain in CPU time |

## What a round costs

A round costs about 300 µs of CPU time, half in the kernel. It wakes the sender three times and two voters once each, and a wake-up takes 50 to 100 µs
on these VMs. Aligning the rounds merged almost none of the voters' wake-ups: 3.6 a millisecond for 3.3 requests. CBOR is not among the 15 largest symbols of either thread.
At 60,000 fetches/s on three nodes, just under the threshold for 1.8 ms, barriers and the feed took 0.98 of 6.3 cores. So the reads of a polling thread now count four times,
which was not measured. Lower thresholds for all threads would hold eight closed-loop readers at 1.8 ms for good.

## Many nodes

The leader's target of 17,000 requests a second meant 6 ms for 100 busy nodes and 18 ms for 300. It now justifies at most 1.35 ms. Beyond that only capacity
counts: 18 µs for each request on each of up to four threads. `catalog_benchmark commits` with three voters, 1,000 commits/s and 50,000 barriers/s, for 4 s, one run each:

| Feeds | p50 (ms) | p99 (ms) | Leader's cores |
|---|---|---|---|
| 100 | 1.6 | 9.9 | 2.1 |
| 300 | 1.4 | 12.5 | 2.3 |

**The goal of 3 ms is missed.** The tail is not traced. All feeds share the benchmark's one runtime, whose timer adds up to 2 ms, and the host delayed another generator by 18 ms
in the same minute. 100 cache nodes as processes were not run.

## A distant catalog

On separate machines with a round trip of 2 to 3 ms, the p99 of `latest` was 7 ms above the pinned one. A busy node added up to 1.8 ms of spacing and up to 1 ms until its next poll, and
waited for the slower of two voters on hosts that stole CPU time.

I first let each RPC thread send its own round at the end of each pass, with no spacing, and look for the result every 0.3 ms. Side by side with 1e19ebe2 on loopback, at 30,000 fetches/s on
three nodes and 8 cores, one pair each. Both clusters waited for cores, so the latencies are high.

| Polls | The service's cores, old and new | p99 of `latest` (ms) | Pinned p99 (ms) |
|---|---|---|---|
| 1 ms | 1.92, 2.12 | 7.7, 6.0 | 4.4, 4.1 |
| 2 ms | 1.80, 1.81 | 10.7, 9.5 | 6.1, 6.2 |
| 1.5 ms, without and with looking every 0.3 ms | 1.81, 1.92 | p50 of all fetches 3.4, 3.0 | |

So latency and CPU time trade against each other, at about 230 µs a round, and several threads would multiply the rounds. Longer polls hide the cost only by slowing pinned fetches.
With a near catalog the p99 is half of its limit, and the spacing stays. Barriers are *eager* only if the session's fastest one took 1 ms or more. A minimum cannot rise with load, so overload does not
switch to the costlier mode.

Overlapping rounds now ask the follower with the fewest unanswered requests. A later round releases earlier callers, so this hedges with no additional packet. A lane may have 32 rounds in flight, not 8.

A relay in each node delayed its traffic with the voters by 1.2 ms each way, which gave a round trip of about 2.7 ms. Three nodes on 8 cores, 300 commits/s, 5 s, one run each:

| Load | p99 of `latest` minus the pinned p99 (ms), old | New | The service's cores with the relay, old | New |
|---|---|---|---|---|
| 24,000 fetches/s | 6.1 | 5.1, and 4.5 in a second run | 2.48 | 2.82 |
| The same, with each voter silent for 6 ms in every 200 | 8.4 | 7.0 | 2.32 | 2.74 |
| 66,000 fetches/s, with threads that waited for cores | 8.5 | 7.0 | 3.11 | 3.39 |

In the second run the barrier's stage took 3.4 ms on average, and under 5 ms for 98.9% of the fetches. **The goal of one round trip and 1 ms is missed at the p99.** The relay's own threads waited for cores, and the
generator reads replies only every 1.2 ms. The changes were not measured apart.

Where a packet costs the leader 45 µs, as it did through tunnels, eager barriers from 15 nodes would take two cores. The leader's target rate cannot see that cost, so a node stops being eager for 20 s when
64 rounds in a row are delayed. Only a unit test covers that.

| Not built | Reason |
|---|---|
| Two polls of the feed in flight | An event can wait a round trip for the next poll. But commits raised the share of barriers over 5 ms only from 0.65% to 1.06%. It will matter when entries are less than a round trip apart |
| Barriers from followers alone while the leader is late | They cannot release a table with an entry in flight, and the hottest tables have over 1% of the fetches. A late leader therefore still delays every `latest` fetch |

## The tail with many feeds

Much of the 10 to 12 ms was probably the benchmark's: one shared runtime, Tokio's timer, and a wait for the whole feed where a fetch waits for one table. With an event loop for each group of nodes and a timerfd, the
unchanged voters gave a p99 of 3.4 ms for 100 feeds, and 3 and 15 ms in two windows for 300 (30,000 barriers/s on 8 shared cores).

The profile also showed a scan of all sessions for each commit whose holder has no subscription: about 6 µs of the applier for each commit with 100 feeds, under the lock that barriers took. Sessions are now
indexed by node, and a barrier takes only its own session's lock. The scan is gone from the profile. Its gain in latency was not measured by itself.

Two runs of 95a8b8b2 on a 32-core EPYC VM, without link-time optimization, each for 4 s unless stated. The VM waited 1 s for its host's CPUs in the first and 41 s in the second.

| Test | p99 (ms), first run | Second run |
|---|---|---|
| `catalog_benchmark commits`, 300 feeds, 50,000 barriers/s, 1,000 commits/s: barriers | 1.8 | 2.5 |
| 100 cache nodes as processes, 20,000 fetches/s: whole `latest` fetches, and pinned ones | 2.17, 1.09 | 4.58, 2.43 |
| 4 cache nodes, 5,000 fetches/s from two workers: the same | 1.52, 0.90 | 2.77, 1.60 |
| Three voters, 20 feeds, 40,000 commits/s for 20 s with the archive: commits | 106 | 647 |

The last misses its goal of 50 ms. The leader took 110 µs a commit. In a profile with 100 feeds, the applier took 17 µs of it and the sequencer 12, each on one thread, so a slower host saturates the applier.
