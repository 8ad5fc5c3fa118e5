# Huge pages in the heap took half of a small node's memory

**Found.** The project's own runs showed caches of 11 MB on nodes of 350 to 540 MB. A model traced it: the allocator's
arena had 296 MB resident, and a heap profile found 86 MB in use.

**Cause.** mimalloc maps its first arena before `main`, with `MADV_HUGEPAGE`. Turning `allow_thp` off in `main` affects only later
arenas, but lets mimalloc purge 64 KiB at a time. The first write to a free range then made 2 MiB resident, of which mimalloc
purged only what it had used. The budget took all of that from the cache.

**Fix.** Under 4 GiB, the node marks that arena `MADV_NOHUGEPAGE`. The page cache keeps its huge pages.

**Test.** `tests/test_resident_memory.py`.

Unexplained memory of three nodes of 400 MB, in a quarter of `small-commits.toml`, one run each on a busy machine:

| Variant | After the load, MB | After 15 s of misses, MB |
|---|---|---|
| Before | 119 to 176 | 169 to 202 |
| mimalloc retains and reclaims no pages, and collects more often | 90 to 134 | 142 to 165 |
| `mi_collect` when a thread parks | 126 to 148 | 158 to 191 |
| No cache of small blocks | 124 to 148 | 149 to 166 |
| **No huge pages** (`MIMALLOC_ALLOW_THP=0`) | 75 to 84 | 111 to 131 |
| No huge pages, `mi_collect` and no cache of small blocks | 56 to 67 | 84 to 91 |

**Cost.** The heap of such a node has more TLB misses. Not measured.

**Left for [a later fix](small-node-under-misses.md).** 100 to 150 MB stay unexplained under sustained misses, and the cache still has no floor, which would let the process
exceed `memory_bytes`. In `narrow-rows.toml` with 12 million rows, a node of 300 MB whose disk was too small for its shards still had up to 207 MB
unexplained, a cache of 12 MB, and 367 MB resident. A like run's heap profile found 73 MB in use, so most of it is probably sparse pages of the node's
100 threads. It takes sustained overload, so no case shows it. The last variant was left out, because it slows the hit path and that cost was not measured.
