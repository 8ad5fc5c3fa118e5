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

The first form of this design ran at 327 and 509 MB/s on an idle machine whose `dd` wrote 743, and at 474 and 486 on tmpfs. The destination's one writer
encoded a batch, wrote its chunks in parallel and waited for the last, so the device was idle during each encoding. Its profile had more time in the thread pool's
waits than in copies. The writer now only allocates pages, and up to six threads each encode and write a whole batch. While fetches read, it writes by itself, as before.

| Run | Before, MB/s | After |
|---|---|---|
| The command below with 500,000 rows, on an idle machine. Sources and destination share the disk. Alternating | 526, 539 | 742, 718 |
| `benchmarks/refill.py --table-count 40` on 8 idle cores, beside builds that shared the disk | 437, 583, 373 | 1,306, 637, 666, and 777 with a profiler |
| `fio` just before each of those | 1,245, 1,382, 593 | 1,546, 555, 591, 1,254 |
| Share | 35%, 42%, 63% | 84%, 115%, 113%, 62% |

The other work moved `fio` by a factor of three, so **only the first row is a clean comparison**. On a quiet disk `fio` writes 1,950 MB/s, and 70% of that is not shown.
What remains is the first touch of the empty node's RAM, which takes over half of the CPU time of each request's task, with six requests in flight to one source.

A node logs the rate of each refill of 64 MiB or more:

```sh
pennon bench run workloads/disk-tier.toml --set data.rows=1400000 --set cache.disk_ratio=2.7 --set read.rate=0 --set write.rate=0 \
    --set warmup_s=1 --set duration_s=25 --set 'event=[{at_s=1,action="kill_cache",duration_s=2}]' --log-dir logs
grep "refill has finished" logs/*.log
```

On an idle machine at `d53cd7a3`, one run each, `zone-loss.toml` had no degraded second while the dead zone refilled, and the restarts of
`rolling-restart.toml` had none. At `146fe1b3`, with the first form of this design, its added and its drained node had none, and the node's
return in `large-table.toml` had two. Other changes lie between those commits, and no part's gain was measured by itself.

## The large table from disk

`large-table.toml` failed once at `553c9389`, with a p99 of 48 ms and 14 degraded seconds. The suspects were the refill's pace, its writes and the extents' locks.
Three more runs on an idle machine sampled the disk, and counted the waits over 10 ms by stage:

| Build | Result | Fetch p99, ms | During the refill: MB/s, mean read in ms, waits over 10 ms a second | Misses, with no eviction |
|---|---|---|---|---|
| `1e19ebe2` | Passes | 5.8 | 225 to 319, 0.3 to 0.5, up to 8 | About 80, from 31 s after the node's return |
| With the changes below | Passes | 5.8 | 229 to 352, 0.2 to 0.6, 0 | 0 |
| The same | **Fails**: second 2, before the event and outside the trace, had 17% late fetches | 6.0 | 186 to 394, 0.2 to 0.6, 0 | 0 |

So the failure did not recur, and the refill's transfers delay no fetch on that disk. A p99 of 48 ms is the store's latency, and the first row's misses have a cause that
would give it after a move of shards. That it caused the first failure is inferred.

| Defect | Change |
|---|---|
| RAM declines a second copy, and a large extent once it is full. It then kept the earlier copy, whose empty records hid the rows that had just been added on the disk. Each fetch of such a row read the store | An insert removes the earlier copy from RAM |
| A fetch that lacked a row copied its shard's part of the extent: two whole reads in the queue of maintenance, and a rewrite, under one of 64 locks that fills also took | It asks peers for its own rows, at a fetch's priority. A repair completes the extent |
| Warming rewrote an extent of several shards once for each of them | It copies the rows of all the node's shards at once |
| A failed request for rows counted as absent rows, and a repair never looked into a cached extent | The warming fails and is repeated. A failed copy, a partial build and a fetch record the extent for the repair |

The locks are gone: an edit is a compare-and-swap. A lock for each key was not built, since a fetch would still wait behind a prune of its extent.
The changes were not measured one by one.

## After a restart

On separate machines, fetches failed for 25 s after a power loss of all nodes. One node refused 6,500 a second for its disk and answered 230, while it loaded 900,000 keys a second.
Each table's key build had 32 whole runs in flight at a fetch's priority. By reading, they counted towards the limit on waiting reads, which falls to 128, until their busy background thread
saw them complete. They now use the queue of maintenance. That queue admits 16 batches, so that a long wait in it is not taken for a hung disk. The run was not repeated.

The pages of shards that had left meanwhile stayed live, and evicted second copies. An extent's key does not name its table, so the cache marks what it recovers, and warming's lookups
clear the mark. The rest becomes a scan's once the node is warm. Deleting it was rejected: the planner may return a shard, and only a read asks for the gateway's pages.

## A noisy link

A ping that was 5 ms over the shortest counted as a queue. On links with 2 to 30 ms of noise that held the limit at its floor. The pings at up to 1.5 times the floor now measure the noise, once the queue of a
higher rate has had 250 ms to drain, and a ping counts if it is 5 ms over the third highest of 64. Sampling while no copy runs was rejected: an idle cluster would ping for ever, and a restarted node would have no samples.
The noise counts up to 40 ms, so that a link which is full at the floor still limits the rate, and it is forgotten after 20 s.

In the unit test's model, a link of 400 MB/s with that noise carries over 200 MB/s. [In network namespaces](zone-loss.md#connections-that-stay-silent-after-a-partition), copies ran 2.4 times as fast,
and the fetch p99 during them rose from 35 to 45 ms.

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
| A fetch just after a commit copies one shard's rows from the writer. It read the extent, the writer's fill arrived, and the fetch's smaller copy replaced it | One extent of the last large commit lacked the rows of a node's second copies. No repair reads inside a cached extent | An edit starts again if a fill has replaced its extent |
| A node that restarted within `node_timeout_ms` joined before the catalog had committed its restart, and was listed as warm with an empty disk | The other replica was stopped before the refill, and 130 to 260 extents were loaded | The join waits up to 500 ms for that commit |

With only the second fix, 5 of 24 runs failed. With both, none of 48 did. The three series ran one after another, at load averages of about 35 to 100.

## On a quiet disk

At 1f71a103, on an idle machine, `benchmarks/refill.py` refilled at 1,388, 1,286 and 1,278 MB/s. That is 55%, 60% and 63% of `fio`. Half of the destination's CPU time is the first touch of its RAM.
These settings then alternated five times on 8 cores, with a disk that other work shared and on which `fio` wrote 1,579 to 1,978 MB/s:

| Requests to the source, and writing threads | Copies enter RAM | MB/s |
|---|---|---|
| 6, 6 | Yes | 1,108, 1,124, 1,187, 1,216, 1,144 |
| **10, 10** | Yes | 1,591, 1,547, 1,089, 1,239, 1,180 |
| 10, 10 | Only where it is mapped already | 1,734, 1,263, 1,172, 1,234, 1,178 |
| 10, 10 | No | 1,899, 1,334, 1,158, 1,097, 1,373 |
| 16, 10 | Only where it is mapped already | 1,139, 1,051, 1,202, 1,015, 1,002 |

In an earlier series, 16 requests with six threads gained nothing, and neither did writes of a whole batch.
