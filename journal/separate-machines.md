# The main job on separate machines

## The questions

One machine of 32 cores and 80 GB of disk cannot answer these:

1. Do 16 cache nodes hold 3 billion rows, and serve them at Hubline's rates with every answer right? Where does the time go?
2. With 100 GB of full rows on 12 disks, what limits the rate, and what does the loss of a zone cost over a real network?
3. How far are `latest` and pinned fetches from a bare server on the same machines?

After the fixes that the first runs led to:

4. Do the 3 billion rows now serve Hubline's rates, and does a zone that returns keep its copies?

## The machines

Virtual machines on shared hosts: 15 cache nodes of 8 cores, 32 GB of RAM and 24 GB of disk in three zones, 5 voters, 10 members of the store simulator, a
coordinator and 23 workers. Their traffic passes through tunnels on their own cores. That costs about 45 µs a packet, and no node sent more than 400 MB/s.
The least round trip is 2 ms. The builds had no LTO. Each figure is one run.

**This is not the full size.** 3 billion rows of 4.3 KB are 13 TB. One workload has all the rows and rates, with 16-byte rows that fit in RAM. The
other has 100 GB of full rows on disk. For the table below, the 3 of 18 cache machines and 5 of 28 worker machines with the most steal time were left out. That took
the bare server's p99 from 22.7 to 14.0 ms.

Every machine recorded `/proc/stat`, each thread's `schedstat`, its disk and its link once a second, and each node's metrics every 5 s. A worker finished a phase when it had sent or received 99%
of that phase's bytes. Stages are from `pennon_*_stage_seconds`.

## Where the time goes

`three-billion-rows.toml` at 63459efa with the placement fixes below: 200,000 fetches and 4,000 commits a second, with 40 writers. The fetch and commit rows are the 80 s after the placement had settled,
except that the pinned fetches' percentiles cover all 120 s. Shares are of the median cache node's 8 cores. Computing is Pennon's CPU time, and sending is the rest of the machine's, which is mostly the tunnel.

| Phase | Took | Limit, and how it was counted | Half, 90%, last; or typical, slowest 1% | Computing | Sending | On disk | Waiting, and for what | Why the last were last |
|---|---|---|---|---|---|---|---|---|
| Load of 3 billion rows | 80 s | 32 s: 87 GB from clients and 105 GB of second copies, at 400 MB/s a node | 61, 68, 81 s | 39% | 18% | 205 MB/s, busy 36% of the time | 43% idle: the bench's window of 1 GiB, and uploads | More work: the last worker sent 6.5 GB and the median one 3.7, since a table has one loader |
| Reading every row back | 127 s | 21 s: 126 GB at 400 MB/s a node | 126, 126, 126 s | 23% | 18% | 117 MB/s of writes, 16% | 59% idle: the workers' single threads, and 200 GB of needless copies on the same links | No tail |
| Pinned fetch | 6.8 ms | 4.5 and 14.0 ms: the bare server at the same rate | 6.8, 28.0 ms | 21%, of which 7% is the RPC threads | 23% | No reads | In the node a fetch takes 0.025 ms, and 0.25 at the p99. An RPC pass takes up to 3 ms at the p99. The rest is the link and the two tunnels | The first 25 s, while copies filled the links. One cache machine lost 1.1 cores to its host |
| All fetches, half at `latest` | 8.9 ms | The bare server and, for `latest`, one round trip: about 6 and 17 ms | 8.9, 29 ms | The same | The same | No reads | The barrier: a mean of 5.9 ms, up to 25 at the p99. The leader sent 31 MB/s of feed over the same link | Waiting for the leader |
| Commit | 121 ms | 70 and 100 ms: one PUT of 40 to 90 ms and two round trips | 121, 169 ms | 1% | | 14 MB/s, 6% | Upload 70 ms, catalog 26, the next shared PUT 11 | The store's slowest requests |
| Fetch of full rows from disk, 20,000/s, at 1e19ebe2 on unselected machines | 5.7 ms | 2.1 and 19.7 ms: the bare server, from RAM | 5.7, 22.8 ms | 7% | 13% | 8,850 reads/s, busy 25% | A later build: disk 1.1 ms, barrier 2.9 ms. A fetch is 1.7 requests | Slower machines: one lost 3.8 of 8 cores to its host, and clients avoided it |

So the steady state is within twice the limit, and misses 15 ms. The machines mostly wait, and less CPU for a fetch would not help. **What stands in the way is the link**:
the bare server alone takes 14 of the 15 ms, and anything else that uses a link adds to every fetch on it. The faults below cost far more than the steady state does.

Full rows did not reach Hubline's rate. At 50,000 fetches/s the p99 was 67 ms, and at 100,000 it was 146 to 283 ms, with 315 MB/s leaving each node and its disk busy half of the time.

## Faults

A second counts if its p99 exceeds the limit. At 15 ms every second counts, with or without a fault, so the limit here is twice the bare server's p99.

| 100 GB of full rows, 20,000 fetches/s, before the fixes below | Seconds over 40 ms | Failed fetches |
|---|---|---|
| No fault | 0 of 19 | 0 |
| The leader's zone is cut off for 60 s | 13 of 61. Two had a p99 over 61 ms: 737 and 418 | 0 |
| It returns | 26 of 30 | 48 |
| Another zone is killed for 60 s | 62 of 62 | 207,825 |
| It returns | 25 of 53 | 0 |
| 2% packet loss in one zone | 44 of 65 | 0 |
| All nodes lose power | 77 of 80. Over 1% of the fetches failed for 37 s | 303,190 |
| The voters and three cache nodes restart in turn | 37 of 90 | 2,389 |

| 3 billion rows, 200,000 fetches/s | Median second's p99 | Failed fetches |
|---|---|---|
| No fault | 30 ms | 0 |
| The leader's zone is cut off | 41 ms. The first three seconds had over 300 ms | 8,833 |
| After 60 s, its shards are copied | 274 ms | 1 |
| It returns after 75 s. Another zone is killed 30 s later | Over 1 s, for 38 s | 1,085,181 |
| The rest of that outage, and that zone's return | 77 ms | 363 |

No run had a violation.

## What the runs found

| Finding | Cause | Result |
|---|---|---|
| At 1e19ebe2, 32 concurrent appends of a million rows to one table got no answer in 92 s. With fewer, the load took 279 s | Bulk claims were compared under a mutex, and every key went to the leader | Fixed: 80 s |
| At 1e19ebe2 the 3 billion rows answered 53% of 200,000 fetches/s, and then 56% of 50,000 | Resident keys of 2,300 tables evicted each other: 17 million keys were loaded a second. The disks were overfull, as tables under 1/256 of a disk were planned at the size of their files. The shares of the two causes were not separated | Fixed: consecutive keys are computed, resident keys are admitted by benefit, and every table over 1 MiB is measured. **Scattered keys were not run at this size** |
| After a clean restart of all nodes, each copied 2.5 to 11 GB | A starting node had listed no table yet, so its whole disk counted as overhead, and the planner dropped second copies | Fixed. On one machine with 5.2 GB cached, alternately: 2.4, 2.5 and 2.0 GB were copied before, and 0 twice after. Three attempts at a small test passed on the old build too, so it has none |
| A zone that returned after `replication_delay_s` deleted its disks' contents, and the next zone's loss failed 30% of the fetches | The planner took lost nodes off every shard at once | Fixed: a lost node stays listed until the shard has two other copies. The returning nodes then kept 10 to 13 of their 15 GB |
| Each node had 1,900 of the 2,400 tables open, and 330 placed | They were opened while the links were full. A round of maintenance held every table, which counted as a use. My measuring of every table's size had made those rounds take 2 of every 3 s | Fixed, after the runs above. It caused most of the feed's 31 MB/s |
| Copies at 100 MB/s a node took the p99 from 30 to 250 ms | The pacer saw the disk and the RPC threads, and not the link | The pacer now also pings three peers, and slows while all are 5 ms late. The next section has the result |
| A returning zone stopped the healthy nodes' sessions for 6 s | By reading: its nodes asked the leader for all their histories at once | Its missed events are now paced, and it stays unreachable until it has applied them. The next section has the result |
| Reading the tables one after another moved 200 GB, and the start of the traffic 60 GB | The planner copies a hot shard at once, whether or not the load will outlast the copy | Open |
| With 300 writer clients on one machine the commit p99 was 4 s, while the nodes took 132 ms | That machine's tunnel was full, at 70,000 packets a second | The later runs have 40 writers. The packets were not classified: the suspect is the pings that each late request starts |
| The leader gave way five times in three minutes with no fault | I blamed the rule. The samples showed that two transfers left a voter whose host had taken half of its cores. Two at the start of the load gained nothing | Left |

## After the link's pacing

5. Do the paced copies and the paced catch-up remove the two worst periods of a zone's loss?

The same workload at 9b52a25b, on other machines that were selected in the same way. Their bare server had a p99 of 30.7 ms, not 14.0, so only large differences count.

| Period | Median second's p99 | Seconds over 61 ms, twice the bare server | Failed fetches | Before |
|---|---|---|---|---|
| The first 30 s of traffic | 59 ms | 12 of 30 | 0 | 46 to 202 ms in the first 20 s |
| No fault | 38 ms | 5 of 70 | 0 | 30 ms |
| No fault, the next minute | 82 ms, not traced | 40 of 62 | 0 | |
| The leader's zone is cut off | 58 ms. The first second had 831 ms | 23 of 60 | 1 | 8,833 failed |
| Its shards are copied | 52 ms | 4 of 16 | 0 | 274 ms |
| It returns | Over 1 s | 26 of 29 | 101,376 | Over 1 s |
| Another zone is killed | Over 1 s | 33 of 33 | 187,382 | 1,085,181 failed in both |

Each node had 230 to 480 tables open, the leader sent 13 MB/s, and the service took 19 cores in place of 31. The copy limit stayed at its floor of 32 MB/s throughout: on these links
the signal is nearly always on, so a repair takes three times as long. No session of a healthy node was reported lost.

The return still failed 2 to 3% of the fetches. The returned nodes' slow requests waited up to 1.9 s for the store. They had become primaries at once, without the rows of 75 s of commits, and a fifth of
the fetched ids are recent rows. A node that returns after 5 s now warms again first, as a restarted one does.

6. Does that end the failures at a zone's return?

No. With that change (20591e92 without the fixes just before it), on unselected machines where the bare server itself failed 12% of its fetches, the cut failed 5 fetches. The return failed 423,163 in 11 s, and then none for 17 s.
The lasting 2 to 3% were gone, but the leader changed during that burst, which is not traced. Killing another zone 30 s after the return failed 545,140 in 33 s, many of them as loads from the store. By reading, the returned copies
were still warming at the pacer's floor. The machines differ too much to call the change a gain or a loss. It stays because its test shows that the node otherwise serves without those rows.

Next: let a returned node serve its old rows while it copies only those that it missed, first and unpaced, and find why the leader gives way at the return.

## Full rows after the fixes

7. With the fixes above, what do the five faults cost on 100 GB of full rows at 60% of the capacity, and which causes remain?

578133bc, on 15 unselected cache machines whose bare server had a p99 of 38 ms. They answered 41,900 of 45,000 fetches/s, and the run offered 20,000.

| Period | Seconds over 75 ms | Failed fetches |
|---|---|---|
| No fault | 21 of 40 | 250 |
| The leader's zone is cut off | 60 of 60 | 90,109 |
| It returns | 45 of 45 | 88,418 |
| Another zone is killed | 60 of 60 | 79,516 |
| It returns | 36 of 45 | 183 |
| 2% packet loss | 33 of 60 | 0 |
| Power loss | 28 of 75 | 254,206 |
| Restarts in turn | 43 of 170 | 338 |

| Finding | Change |
|---|---|
| Two machines had disks of 80 to 150 MB/s with reads of 9 to 31 ms. They refused 1,000 to 3,000 fetches a second while they held the only copy | None can serve those. A retry that another copy answers no longer uses the client's budget |
| Those disks also served large reads. I took them for copies. They were whole extents, loaded for sharded fetches whose peer was slow | An overloaded disk serves no such extent, and the asker reads the store |
| The failures went on after the return | Connections that had carried a call into the cut stayed silent for up to 50 s. They are now closed: see [zone-loss.md](zone-loss.md) |
| A node that restarted for 5 s copied 4.7 GB, as the planner moved shards while it warmed | No move for balance while second copies warm |

8. Do the fixes of a zone's return end its failures, with 3 billion rows and with full rows?

Yes, in one run each at 1c182d60, which [the manual](../docs/performance-cluster.md) has. With 3 billion rows the return failed 0 fetches in place of 101,376, and the second zone 183 in place of 187,382. With
full rows no zone's fault failed a fetch. But that set of machines had no slow disk, so the two runs of full rows do not compare the builds.

**The cut itself failed 143,753 fetches with 3 billion rows**, where earlier builds had failed 1 to 8,833. Three survivors missed 2,000 to 20,000 fetches a second for up to a minute. I suspected that the planner's
new rules had left shards with one copy, and ran the cut again on the same machines, 94 s after the traffic began. `status` counted no uncached table at the start of that run, and it failed 13 fetches. The first
run differed in two ways: the traffic had paused for an audit, and `--reuse-tables` had undone the previous commits. Neither was ruled out, nor were the planner's changes.

### Where the time goes at 1c182d60

Shares are of the median cache node's 8 cores, with no fault. The limit is the bare server on the same machines. The workers' finishing times were not recorded for the loads.

| Phase | Took, or typical and slowest 1% | Limit | Computing | Sending | On disk | Waiting, and for what | Why the last were last |
|---|---|---|---|---|---|---|---|
| Load of 3 billion rows | 90 s | 32 s, as above | | | | | |
| Fetch of 16-byte rows, 200,000/s | 9.4 and 61 ms over a run with a cut | 4.5 and 34 to 58 ms | 13%, of which 5% is the RPC threads | 20% | No reads | 0.025 ms in the node. The barrier takes a mean of 7.6 ms for the half at `latest` | Slower machines: the median one lost 1.1 cores to its host, and the worst 3.4. Fills and copies wrote 710 MB/s |
| Fetch of full rows, 20,000/s | 6.7 and 41 ms | 2.5 and 37 ms | 7% | 12% | 7,900 reads/s, busy 18% | For each of a fetch's 1.6 requests: disk 1.1 ms, barrier 2.5 ms at `latest`, 0.04 ms else | The same: the worst lost 3.4 cores. Fills and copies wrote 210 MB/s, where commits need 14 |

The p99 is within twice the limit, and the median about two to three times. What stands in the way of 15 ms is still the machines' own tail. Pennon's own share is the barrier, and the planner's continual copies.
