# Refusing an overload

## RPC threads

A thread refused only after 400 ms of long passes, of which each counted for at most 100 ms. At twice its capacity the passes double, so that
took 750 ms or more (computed). It then kept passes of 50 ms, and three short ones ended the refusals. A fetch with paged keys waits for up to seven passes:
on a machine with no idle core, `narrow-rows.toml` had a median of 709 ms.

After a stall the passes shrink, and in an overload they grow. So from the third growing pass on, a pass counts four times. The limit then falls
to 10 ms, and the congestion ends only with time. A pool that adds a thread starts again, since that is the better remedy.

`smoke.toml` on two nodes with one RPC thread each, with 4,000 fetches/s and 60,000 for 5 of 14 s. It is one simultaneous pair of runs at a load
average of about 100, so the generator was late too, and the builds also differ in other changes:

| | Answered a second | Timeouts | Refusals | Worst commit p99, ms |
|---|---|---|---|---|
| Before | 2,629 | 278,154 | 4,272 | 10,093 |
| After | 7,259 | 50,982 | 178,225 | 2,064 |

That build measured the limit in elapsed time, which was wrong. At a load average of 190 it refused a third of 6,000 fetches/s while its threads ran for
a tenth of the time. With the settings of `sustained_misses_time_out`, at about 120, it answered 119 fetches/s beside the old build's 1,044, and its RPC threads took
0.7 cores against 1.7. A thread that had waited for a core refused its backlog, and was then idle. Sparing the first 32 fetches of a pass did not help.
The limit is now in the thread's CPU time. No run on an idle machine has measured either form.

## The disk

It was left as it is. Its queue has a bound of 4,096 reads from the start, which an overload of twice the capacity reaches within about 100 ms.

The variant of `narrow-rows.toml` passed one run of 20 s on an idle machine at `146fe1b3`, before the changes in this file, at a p99 of 5.1 ms.
Its warm-up had 6,334 refusals and 668 timeouts.

## Misses

Four earlier attempts are in [small-node-under-misses.md](bugs/small-node-under-misses.md). Three more causes:

| Cause | Change |
|---|---|
| The first hop of a `get` of a sharded table had no retry budget. A client repeated it until its timeout, which multiplied the load: one run had 59,000 timeouts of 102,000 fetches, and 540,000 refusals with its preload | It counts as a fetch |
| Admission saw the first load's wait, which shows an overload only after all that arrived meanwhile has been admitted | It also computes a new load's wait, from the queued bytes and the recent rate of grants. A first burst has no rate, and is admitted as before |
| A lookup that lacked a key run joined the queue without admission | It is refused while 128 loads wait and the delay is over its limit |

With all three, one run of that case's settings had 3,258 timeouts, against 42,000 to 76,000 in three runs without the first and the last. All were at load averages over 75, and that
run answered almost nothing, for the reason above. So the case remains an expected failure.

One simultaneous pair with the limit in CPU time, on the disk, at a load average of about 35. The new build had `opt-level=1`, and also has key shards:

| | Answered a second | Timeouts of 102,000 | Commit p99, ms | RAM of 1,174 MB |
|---|---|---|---|---|
| `3ec456d5` | 294 | 54,416 | 1,270 | 979 |
| Now | 2,212 | 13,325 | **9,765** | 1,119 |

Counters by second traced the slow commits. The runs have that case's settings, one each:

| Build | Cores | Answered a second | Timeouts | Commit p99, ms | Disk reads, MB/s |
|---|---|---|---|---|---|
| `1e19ebe2` | 8 idle | 2,953 | 15,928 | 8,094 | 640 to 1,220 |
| A fetch reads only its own rows from peers, and key runs are evicted after rows | 8 idle | 2,990 | 2,817 | **Infinite**: 183 given up, and one node at 941 MB | 150 to 390 |
| The same | 32 idle | 5,263 | 280, and fewer of other kinds | 124 | 270 to 330 |
| Also a bound on wide probes | 3.2 of a saturated machine | 2,001 | 3,997 | 557 | On tmpfs |
| The same | 1.9 of it | 716 | 5,788 | 1,106 | |
| The same, at half the rates | 1.3 of it | 313 | 4,375 | 1,540 | |
| The same, at the full rates | 8 idle | 5,745 | 102 | 165 | |

- Each missing row of a file under 120 s old asked the peers for all rows of its extent, and held the memory that key runs use. The commits slowed in the second in which the disk began to evict key runs.
- In the second row, one node made 50,000 to 140,000 waits for key runs a second, for 35 builds. Presumably a table had no directory, so that each lookup read and loaded all its runs.
  Four such fetches of a table now run at a time, and the others plan again after their wait. No later run had that state for certain, so the bound's gain is not measured.

**A bound on the running misses failed.** Once the misses of a full cache took 400 ms on average, a node ran only as many as it had completed in 300 ms, which should hold
their duration whatever the bottleneck. On 8 idle cores, just before the table's last row, it answered 5,145 fetches a second with 238 timeouts. The misses' p99 fell from 786 to 623 ms, and their median
rose from 190 to 291. It was removed. Most timeouts that remain follow a refusal: presumably the retry reaches a second copy, whose admission does not see the primary's queue.

The variant of `narrow-rows.toml` with half its rows ran once at about `3469607f`, with that bound, beside 23 busy cores. It had no miss, no refusal and a commit p99 of 126 ms, and **failed** with a fetch p99 of 17.9 ms.
Its median was 7.9 ms on 1.6 cores. In one simultaneous pair of smaller runs, the median was 8.7 ms, and 5.3 with `rpc_poll_interval_us=0`. So each hop of a `get` may wait for a poll.

Not built: refusing any fetch that has waited for 700 ms. The node does not know the client's timeout, so with a slow store it would answer no miss.

## On an idle machine

At 1f71a103, the variant of `narrow-rows.toml` passed at its full size with a p99 of 5.05 ms in every second, no refusal, and 3.9 busy cores. So the failure above was that of a saturated machine.
One run of `sustained_misses_time_out` on the same machine had no timeout and a peak of 282 MiB. The case stays a possible failure, since it shares its cores in the test suite.
