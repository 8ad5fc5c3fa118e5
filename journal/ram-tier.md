# The RAM tier

## Problem

A fetch of 10 rows has about 20 µs at the roofline, so its lookups may take 2 or 3. The process must
stay within its budget while extents of 4 KB to 1 MiB come and go. With RAM a tenth of the data, the
popular rows are spread over all extents.

## Options

- **A sharded map of heap allocations.** Not built. It takes a lock and a reference count on shared
  cache lines for each row, and its resident memory is the allocator's to decide.
  `resident-memory.md` shows how far that can be from the live bytes.
- **A log of segments that the cache maps itself, with a lock-free index of 8-byte slots.** Chosen.
  Removal leaves holes, so segments must be compacted, and about 15% of the tier is never live.
  New entries now fill the holes instead: see `eviction.md`.

Under churn with a budget of 1,024 MiB (`cache_benchmark churn`), the whole process peaked at
1,047 MiB, with 835 MiB live.

Lookups for one fetch, with 4 GB of rows and cold CPU caches (`cache_benchmark ram`, a loaded
machine, two runs):

| Threads | One row at a time | Staged: hash and prefetch all, pin all, verify all |
|---|---|---|
| 1 | 3.0, 3.4 µs | 2.4, 1.7 µs |
| 8 | 8.0, 8.7 µs | 3.2, 5.0 µs |

The staged form still counted a reference and allocated a `Bytes` for each row. Fetches now use
`borrow_records`, which does neither, and `get_records` only prefetches the buckets.

Single records read from the disk become entries of their own. With RAM a tenth of 4 GB and Zipf
0.9, 66% of rows come from RAM; with uniform reads, 8%.

## What went wrong

- **Compaction lost live entries.** Survivors could exceed the limit by one segment, but they went
  to the same open segment as new entries, and a concurrent insert filled it. The test
  `nothing_is_evicted_while_live_extents_fit` failed intermittently. New entries now wait while the
  limit is exceeded.
- **Pinned segments distorted the policy.** Segments that readers held were left out of the queues'
  shares, so one large read made probation look small and the main queue was evicted: 39 of 300 hot
  records survived. Pinned segments now count in the shares but are not chosen.
- **A preempted reader broke the budget.** `borrow_records` holds every segment while it runs. On
  two cores, reclaiming went on meanwhile, copied survivors and freed nothing. A reclaim now waits up
  to 100 ms for the previous segment to be released.
- **Compaction of tables polluted RAM.** It read each cold row as if it were a fetch. Maintenance
  reads now neither copy into RAM nor count as hits on the disk.
