# Misses were refused far below the store's limit

**Found.** The project's own runs of `bulk-edits.toml` with half its cache failed from 0 to 36% of the fetches, depending on the host. A model traced
it: nodes refused with "too many loads are waiting" at a fifth of the store's rate limit, often with under 4 of the pool's 30 MB reserved.

**Cause.** The waiters for a pool queued on a mutex, and each took its memory and woke the next. Loads run on threads of low priority that poll
every 2 ms, so the queue advanced by one load for each wake-up, whatever memory was free. New loads joined it, so it never emptied.

**Fix.** Whoever releases memory grants it to all the waiters that it suffices for (`runtime/wait_queue.rs`).

**Test.** `released_memory_goes_to_all_waiters_without_their_help`.

One run each on 32 shared cores. The machine was busier during the first.

| Build | Busy cores | Failed fetches, of 360,097 | Store reads a second, of 22,000 | Misses' p50, ms |
|---|---|---|---|---|
| Before | 30 | 57,884 | 4,660 | 239 |
| After | 19, and 32 at times | 22 | 6,709 | 87 |

A quarter of `small-commits.toml` on nodes of 400 MB (see [small-tables.md](../small-tables.md)) failed 52% of its fetches in 25 s, at 3,680 store reads a second. With
this fix and [heap-huge-pages.md](heap-huge-pages.md) it failed 12% in 40 s, at 5,316 of the store's 5,500, and the caches kept 95 MB. Its full size was not run.

**Cost.** A release takes a lock while its pool has waiters.
