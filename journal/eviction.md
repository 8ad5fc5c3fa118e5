# Eviction and the reuse of space

## Problem

Both tiers were logs of segments, and a segment was the unit of eviction and of reuse. All figures
are single runs on an 8-core VM whose disk writes about 220 MB/s. "Half scale" is `bulk-edits.toml`
with half its rows and rates, and 480 MB for each of three nodes.

- At half scale the nodes wrote 55 GB to their disks for 2.6 GB of data and 1.7 GB of commits, and
  5,201 fetches failed. A nearly full tier copied regions that were 93% live: 13 bytes for each one
  freed.
- A second copy was in the same queue as the only copy, unless it came from a bulk load, and its
  class could not change at a failover.
- An insert without room reclaimed a segment on its own thread, which could be an RPC thread, for
  up to a second.
- Only 85% of a tier was usable, so two copies of Hubline's data did not fit.

## Options

- **More queues of segments, with lower thresholds for copying.** Not built. Each class needs an open
  segment, a change of class needs a copy, and a threshold of 70% leaves 30% of the tier dead.
- **Sweep a segment and refill its holes, as Immix does.** Not built. Segments then mix ages, so the
  order of eviction is only approximate.
- **Queues of entries, and a best-fit allocator of holes.** Chosen. Eviction and space are then
  independent, and both tiers share both parts. It costs about 70 bytes for each entry in RAM.

The disk can reuse a hole at once, because a late reader fails its checksum. RAM cannot: its readers
take no lock. A freed range waits until the index's table of segments has been replaced and the
segment's reference count shows no reader, so the hit path is unchanged.

## Results

Replacing random extents of 3 to 70 KB in a tier that is kept at its capacity
(`full_tier_reuses_holes_with_few_copies_and_no_eviction`), RAM copied 2.5% of the inserted bytes and
the disk none.

| Half scale | Disk writes | Of those, copies | Failed fetches | Fetch p99 | Commit p99 |
|---|---|---|---|---|---|
| Before | 55 GB | Not counted | 5,201 | Infinite | 1,851 ms |
| This design | 32 GB | 0.2 GB | 12,740 | Infinite | 2,556 ms |
| And replaced rows pruned in place | 17 GB | 0 | 0 | 7.6 ms | 279 ms |

**This design alone did not pass, and failed more fetches.** Replaced rows were still stored one to
an extent, and were dropped when the write queue was full, so old pins missed whatever the order of
eviction. I did not measure pruning without this design. The first row also had the store on the same
disk, and the others had it in RAM.

A quarter of `hubline.toml` at 30,000 fetches/s, with the same total memory. The new binary also has
the changes to placement and to the catalog's reserve, which explain part of the capacity:

| | Capacity of a node | Evictions | Extents from the store | Reclaim CPU, from the load to the kill |
|---|---|---|---|---|
| Before | 3.1 GB | 26,761 | 7,786 | 4.6 s |
| After | 3.75 GB | 0 | 36 | 2.0 s |

The remaining reclaim time is the first touch of new pages: nothing was copied. During the load it
was 10 s against 3.4 s for the same bytes. The kernel's work is the same in both, and I did not find
the cause of the difference.

Full-size `bulk-edits.toml` did not pass on that VM with these changes alone:

| | Commit p99 | Hits' p99 | Failed fetches | Extents from the store |
|---|---|---|---|---|
| Pruning in place | 6,324 ms | 36 ms | 2,443 | 4,085 |
| A write queue for commits, one-pass disk reads, reads from the primary | 432 ms | 18 ms | 1,643 | 2,424 |
| Later sparse rewrites, and a planner that moves less | 430 ms | 11 ms | 10,555 | 12,572 |

In the last run one node held more first copies than fit, while the other two evicted nothing. A node
that had just received a table also read old versions from the store. It passes since the planner
transfers first copies (see placement.md).

Half scale with half the `ram_ratio` and `disk_ratio` fails too: 60% of the fetches fail, the hits'
p99 is 24 ms, and the commit p99 is 7 s. The median commit takes 172 ms; the slow ones coincide with
rebuilds of a key index from the store, which I did not prove to be the cause.
Later builds did not reproduce the stall. In 45 s, 55% of the fetches failed, the hits' p99 was 7.2 ms and
the commit p99 244 ms. With a node killed, which forces key indexes to be rebuilt, 82% failed and those
figures were 8.0 ms and 231 ms. Letting key runs bypass the queue for load memory gave 5.5 ms and 199 ms in
that run, together with the transfer of first copies. That is within the noise, so it was not kept.
At full size with half the cache, for 30 s and with both changes, 65% of the fetches failed and the commit p99
was 438 ms. The p99 of hits was 28 ms, over the limit, with 6.6 of the 8 cores busy.

`hot-rewrites.toml`, with the binary of the second row, failed with a p99 of 29 ms and 198 failed
fetches. With that of the third row it missed the limit narrowly: a p99 of 15.7 ms, no failed fetch and
0.04% misses, while the hypervisor stole 0.9 cores.

## What went wrong

- **Large extents emptied the disk.** With half the cache, a node's live bytes fell from 800 to 490 MB
  within seconds. An extent of nearly a region needs nearly an empty region, and evicting in order
  frees scattered holes. The writer now empties the sparsest region for such an extent.
- **Commits queued behind rebuilds.** With the disk saturated, the commit p99 was 6.3 s: fills,
  rebuilds and loads waited for the write queue in one line. Commits now have their own part of it.
- **A moved table could arrive empty.** A warming node cached it as a second copy, which a full node
  evicts at once, and then became its primary. A warming copy now has the normal class. A test of a
  bulk load beside a quiet table failed one of two runs before that, and none of three after.
- **A limit on futile copies counted inserts as failures.** Each insert raises the missing room again,
  so the thread gave up and evicted although the entries fitted. An insert now counts as progress.
- **Whole extents stayed in RAM for ever.** Skipping an extent that is on the disk whenever RAM was full
  kept the oldest ones. It is now skipped only if smaller entries fill RAM.

## Limits

- An extent is the unit of eviction from the disk, and popular rows are in every extent. With a disk smaller than
  the data, most fetches of 10 rows miss one, although most rows hit. [row-loads.md](row-loads.md) makes those misses cheap.
- The gain of pacing the writes was not measured by itself.

## Placed rows outrank optional pages

Byte pages, other nodes' rows and replaced rows had the class of a first copy, so they evicted second copies, and counted as live
for good. [cache.md](../docs/cache.md#eviction) has the queues that replace this. The figures in `bugs/` are from a busy machine.

| Option | Result |
|---|---|
| Byte pages in the queue of scans | Not built. In a cache that is full of first copies they would keep 2% and not 10% |
| One hit raises an optional page | Not built. A Lance scan hits the page of a footer several times, so it takes two passes |
| Hits raise other nodes' rows too | Not built. The first node of a restart gets every fetch, so all its rows are hit |
| New queues in the disk's tables | Not built. A rollback would discard those regions. They are saved as the nearest old queue |
| Copy regions to save second copies, with a capacity of 92% of the regions | 5.9 and 6.1 bytes written for each one committed. Regions of 4 MiB were full at 95% of that capacity |
| The same, and the capacity leaves 9/16 of an extent in each region | Chosen: 2.0 bytes. Only disk tiers of up to 1 GiB lose capacity, 6.5% of it |
| A miss answers while a task waits to insert its extent | Not built. Those tasks need a bound, and a part of the write queue is that bound. Copies got a part of their own |

Still open:

- A refill on a node that has answered no fetch starts at an unlimited rate, and no rate follows the disk's write latency. A miss still waits when
  loads and merges together fill their part of the write queue, and a refill can then take half of the disk. The next step is a `DelayCounter` for that wait, as a third signal of
  `CopyPacer`, measured with `benchmarks/refill.py`, `miss-storm.toml` and `node-replacement.toml`.
- Pages of a prefetch plan, active pages that reached `Main` in a cache without second copies, and key pages never become optional.
- Replaced rows stay live until their fragment is merged or pruned, and also afterwards once the node has served an old version of the table. A burst
  of upserts can therefore still evict second copies. The planner then sees the gaps.
- A hit in RAM reaches the disk's entry only when RAM is full, so the disk can make a page optional that RAM serves.
- A warming copy, unlike a repair, may evict second copies. So may the first rows of a repaired extent of several shards.
- Extents of just over 1 MiB fill only three quarters of a region of 4 MiB, which is less than the reported capacity.
