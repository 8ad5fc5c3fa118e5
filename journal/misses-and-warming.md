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
