# Refills

## Problem

An empty node refilled at 225 to 425 MB/s on a disk that writes 1,200. It had one request in flight for each of two tables, and each
request was read, sent and written in turn. The pace followed the machine's busy cores, which say nothing about a disk, or about the source.

## The device

8 KiB reads from eight threads, beside bulk transfers on the same virtual disk. One run of 1.5 s each, at a load average of 8:

| Bulk transfers | MB/s | Reads' p99, ms |
|---|---|---|
| None | | 0.6 |
| One writer, 256 KiB | 727 | 2.0 |
| One writer, 1 MiB | 1,025 | 4.1 |
| **Four writers, 256 KiB** | 1,449 | 1.7 |
| Four readers, 256 KiB | 1,951 | 2.5 |
| Those readers and one writer | 1,480 and 315 | 2.4 |

I had planned larger writes for an idle disk. Several small ones are faster and delay reads less. Where the source and the destination
share this disk, a refill from disk to disk can reach about 1 / (1/1,951 + 1/1,449), or 830 MB/s.

## Design

| Part | Chosen | Not chosen |
|---|---|---|
| Unit | A task for each shard, in two priority queues: to subscribe, and to copy. The copy is planned when it starts | One queue, in which a new table waits for the others' copies. A task for every waiting shard, whose plans go stale |
| Requests | One queue for each source, by rank, with six requests in flight. A request takes the extents of any callers | A stream for each shard, which cannot batch small tables |
| Size of a reply | The source answers the first keys, up to 1.5 MiB, and the rest is requested again | Trusting the estimate, which is far too low for compressed rows |
| Pace | One rate for each node, for what it sends and receives, from its own fetches' waits. A source simply answers later | Its delay in each reply, and a rate for each pair of nodes: the floors then add up with the number of peers |
| Signal | The share of waits over 5 ms, for the disk and for an RPC thread | A fetch's whole latency, which includes a barrier whose round trip no refill changes |
| A copy that replaces a lost one | It has the class of a second copy until it is complete | Stopping at a utilization, which leaves the shard warming for ever |

## Results

**The goal of 70% of the disk's write rate is not shown.** These runs alternated at a load average of 53 to 73 on 32 cores, where the background
threads mostly wait for a core. An empty node copied 700 to 750 MB of 400 tables, with no fetches, and all nodes shared one disk:

| Build | From its start until it is warm, s | `dd` just before, MB/s |
|---|---|---|
| Before | 7.2, 2.5 | 663, 955 |
| After | 4.2, 2.2 | 1,400, 755 |

With no other work on the machine and `dd` at 743 MB/s, two refills ran at 327 and 509 MB/s, or 288 and 443 from the node's start, against about 305 before. On tmpfs they ran at 474 and 486, against about 360,
so the disk is probably not the limit. First-touch page faults and the single encoding thread are the suspects.

A node logs the rate of each refill of 64 MiB or more:

```sh
pennon bench run workloads/disk-tier.toml --set data.rows=1400000 --set cache.disk_ratio=2.7 --set read.rate=0 --set write.rate=0 \
    --set warmup_s=1 --set duration_s=25 --set 'event=[{at_s=1,action="kill_cache",duration_s=2}]' --log-dir logs
grep "refill has finished" logs/*.log
```

On an idle machine at `d53cd7a3`, one run each, `zone-loss.toml` had no degraded second while the dead zone refilled, and the restarts of
`rolling-restart.toml` had none. At `146fe1b3`, with the first form of this design, its added and its drained node had none, and the node's
return in `large-table.toml` had two. Other changes lie between those commits, and no part's gain was measured by itself.

## What was wrong at first

- **Key indexes.** A restarted node copies nothing, but reads all rows of its small fragments for their keys. Those reads had a fetch's
  priority and no bound. A build now keeps its subscription's permit for 20 ms, and is paced. This was found by reading, and its gain is not measured by itself.
- **Extents with rows of several shards** were paced only at the destination, which has no signal while it is empty.
- **RAM.** Each copy displaced an earlier, hotter one. The first fix stopped at the tier's capacity, which the live bytes never reach,
  since the tier evicts ahead. Its test found that.
- **The index at a restart.** 500,000 extents take 0.9 to 1.2 s (`cache_benchmark restart`, three runs at a load average over 100). One lock around
  each region's inserts, in place of three contended ones for each extent, took 0.7 to 1.6 s in alternating runs. It was not kept.

## Limits

- A node that answers no fetch has no signal, and runs at full speed. That delays other nodes only if they share its disk or its cores.
- Fetches that are slow for another reason hold a refill at 32 MB/s.
- The keys of a small fragment are still read from its rows, and not from a cached run.

## Two races that left a copy cold

The test of a table that is larger than a node read the store in 10 of 24 runs, six at a time. Late peers were the first suspect, but in the
traces no call to a live peer had timed out.

| Race | Trace | Fix |
|---|---|---|
| A fetch just after a commit copies one shard's rows from the writer. It read the extent, the writer's fill arrived, and the fetch's smaller copy replaced it | One extent of the last large commit lacked the rows of a node's second copies. No repair reads inside a cached extent | A fill takes the extent's lock. Fills share it, so none waits for another's disk write |
| A node that restarted within `node_timeout_ms` joined before the catalog had committed its restart, and was listed as warm with an empty disk | The other replica was stopped before the refill, and 130 to 260 extents were loaded | The join waits up to 500 ms for that commit |

With only the second fix, 5 of 24 runs failed. With both, none of 48 did. The three series ran one after another, at load averages of about 35 to 100.
