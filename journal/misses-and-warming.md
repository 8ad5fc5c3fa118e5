# Misses, warming and the memory for second copies

## The miss storm

After `miss-storm.toml` empties every cache, the store should send the table, about 500 MB, once.

| Change before the run | Store bytes | Cause |
|---|---|---|
| None | 1,350 MB, and no recovery | Waiting fetches held copies of their hits, counted as 1 KiB a row. With the allocator's freed memory, this shrank the cache below the table |
| 4 KiB a waiting row; freed memory returned at once | 726 MB, recovery in 6 s | 32 loads at a time took longer than the 5 s timeout of a delegated load, so replicas read the store too. The primary also changed with loads queued |
| 64 loads; a delegated load waits until its node is unreachable; a queued load asks its peers again; no neighbours while loads queue | 533 MB, recovery in 2 s | |

The second row is from a busy machine, and the first two from shortened runs. A queued load cannot be
delegated again to a new primary: that node may be waiting for the same load, and neither would finish.

## Losing a node

A scaled-down `hubline.toml` read the store 5,000 times a second after the kill, and about 1,000 times a
second for the rest of the run. Second copies had been evicted, although two copies were about three quarters of the budget.

- Memory outside the page cache was 720 to 880 MB on a 5 GB node with 90 MB of indexes. Without huge pages
  it was 420 to 550 MB. With mimalloc's purge delay at 0 it was 270 to 320 MB, at 20% more CPU time in
  that write-heavy run. The delay is now 25 ms.
- A node that took a write without being a replica kept a third copy, and a node that lost a table kept
  its pages as evictable but live. Neither does now.
- The RAM tier now compacts up to 93% full, not 90%, and less is set aside for buffers.

With these together, the full workload has no eviction and 24 store reads a second.

## The node's return

In the same scaled-down run, the median fetch took 15 ms for 3 s after the node returned. The node
subscribed to 1,200 tables at once, peers sent 2 MiB replies from their RPC threads, and each change of
placement made 300 clients request a routing map there too. Subscriptions are now limited to 4 and copies
to 2 at a time, requests are smaller, and routing maps are built on background threads. The return still
shows in the full workload (see fetch-threads.md). The next step would be to move the connections of peers
off the threads that answer clients.

## Warming order and pace

[refills.md](refills.md) has the later design, which replaced this pace.

The window that failed in the full `hubline.toml` was the node's return. Each table queued behind all others
for every pass, so 983 of 1,100 shards were still warming after 8 s. A table now keeps its turn until it is
complete, and tables start by their fetches for each byte, which the node reads from its peers' load reports.

On an 8-core VM, with 1.5 million rows, 16,000 fetches/s, 400 commits/s and `ram_ratio=3`, so that two
copies fit. One run a row; the builds also differ in the peers' threads and in eviction:

| Build | p99 of the six 10 s windows, ms | Copy rate | Added cores |
|---|---|---|---|
| Before | 5.4 5.2 5.9 6.1 **14.5 12.2** | 340 MB/s | 1.3 |
| Whole tables, hottest first | 7.3 5.2 5.8 4.5 **8.8 8.7** | 380 MB/s | 1.2 |
| The same, second run | 5.7 4.5 5.9 5.7 **11.5 11.1** | 330 MB/s | 1.2 |
| Paced as well | 5.8 6.4 6.2 5.2 **8.8 9.9** | 190 MB/s | 0.6 |
| The same, while the host was slower; it missed the limit | 9.7 10.9 9.7 10.9 **15.7 13.9** | 170 MB/s | 0.5 |

The kill itself causes no miss, move or eviction in the new builds.

I expected the copies through the sockets to be the cost. A profile showed that about half of it is the kernel
zeroing the empty node's fresh pages, mostly on the reclaim thread. No protocol avoids that, so warming
pauses while its threads wait for a core, for up to twice its working time. A machine with idle cores is
not slowed. The return still raises the p99 by about half when all nodes share one machine.

On 32 cores at 110,000 fetches/s, that pace still added 3 to 4 cores for 400 MB/s, a third of it for first writes to
fresh memory, which take 3 to 5 ms a MB in these VMs. That is enough to take the full workload over the machine's limit.

| Pace, in the full `hubline.toml` | Result |
|---|---|
| Up to twice the working time, by the thread's wait for a core | Worst 10 s of 13 and 61 ms after the return |
| Up to eight times, and subscriptions paced too | 9 to 11 ms in each second, with other changes. But only 90 MB/s with 14 cores idle: a background thread waits for a core there too |
| **Up to eight times, by the machine's busy cores, from 55 to 70%** | Chosen. About 90 MB/s at 21 busy cores |

Warming copied only the head, so after a move in `bulk-edits.toml` old pins read the store. It now also copies
the fragments that only older versions read. That gain is not measured.

## Readiness

`/ready` answered as soon as a node had joined, so a rolling restart stopped the next node before the last
had copied anything. It now waits until the node serves its tables. A node whose tables were taken away has
none to wait for, so it also waits 2.5 s for the planner if any table has a single copy.

`node-replacement.toml` loses a node three times. An early build missed its p99, at 19.7 ms, and its limit of 10 store reads a
second, which background jobs alone exceeded. The file was then eased, and has since been restored. Its action can kill
the same node twice. On an 8-core VM, with no miss in any run:

| Build | Store reads/s | Worst 10 s, p99 in ms | Result |
|---|---|---|---|
| The exporter reads each shared file that it copies | 11.4 | 5.1 | Fails |
| It encodes them from cached rows | 9.2 | 10.2 | Passes |
| A later build | 9.0 | 36.1 | Fails in one window. The disk had stalled in the run before it, but the cause was not traced |

`disk-tier.toml` with 1,500,000 rows passed for 30 s at 14,000 fetches/s and failed at 16,000, with three nodes on one disk. With
`disk_ratio=2.4`, `recovery_s=2` and a loss of 15 s, it passed at 6,000 and at 9,000, and missed the limit in two windows at 11,000 (one run each).
The survivors have none of the lost node's rows in RAM, so they refuse some fetches in the first second.

An earlier run of `disk-tier.toml` with 900,000 rows, 5,000 fetches/s and `disk_ratio=2.4` passed through a loss of 15 s with no
miss, at a p99 of at most 6.4 ms in any window. The empty node refilled 2.7 GB in about 20 s.

## Routing refreshes

Every client saw a new placement epoch in its next reply and refreshed at once, with two requests, up to ten
times a second. A client now waits a random time of up to 2 s, or 256 outdated replies if it is busy, and one
with few tables makes one request. With 2,000 clients at 5 fetches/s each against scripted nodes, and 14
placement changes in 4 s (one run each):

| Client | Routing requests | Most in 100 ms |
|---|---|---|
| No delay, two requests | 52,820 | 1,970 |
| Now | 7,774 | 214 |
