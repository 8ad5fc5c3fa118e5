# The resident memory of a cache node

## Problem

In `disk-tier.toml` with a million rows, a node had a budget of about 400 MB and a resident size of
950 MB, of which the page cache held 262. The rest came with the bulk load and stayed.

## Options

One run each on a loaded machine. All but the first have the cache shrink by the measured memory.

| mimalloc | Peak of each of three nodes, MB |
|---|---|
| Defaults, cache sized from estimates | 951, 910, 925 |
| `purge_delay` 25 ms, small purges allowed | 496, 751, 425 |
| `purge_delay` 0, small purges allowed | 335, 337, 337 |
| `purge_delay` 0, `MIMALLOC_ALLOW_THP=0` | 385, 430, 420 |

I expected a short delay to be as good as none. It was not, presumably because a purge happens only
during a later call of the allocator, and the threads that freed large buffers then fall idle.

`MIMALLOC_ALLOW_THP=0` turns huge pages off for the whole process, the page cache included. Setting
the option from `main` does not, and allows purges smaller than 2 MiB. I also tried to make the first
arena small from `main`, so that later ones would have no huge pages. It had no effect: that arena
is reserved before `main` runs.

## Choice

No delay when `memory_bytes` is under 4 GiB. Page faults and `madvise` then took about a tenth of a
node's CPU time at 14,000 fetches/s, before the buffers of disk reads were pooled. Larger nodes use a
delay of 25 ms: see misses-and-warming.md. From 8 GiB the delay is 2 s. At 200,000 fetches/s that gave a
p99 of 10.5 ms against 13.1, and 0.3 cores less, in one run each: on this VM the first write to a huge
page can take 10 ms.

## Page faults and unexplained memory under misses

With no delay, page faults took about half of the loads' CPU time, and 60 to 130 MB of a 500 MB node were
unexplained. One run each, on an 8-core VM:

| Option | Verdict |
|---|---|
| A long delay, and a purge by the memory budget when freed memory exceeds half of the headroom | Rejected. The loads of a halved `cold-tables.toml` took 1.35 cores instead of 2.4, but 143 to 182 MB were unexplained after a purge. Presumably, sparse pages and buffers that reuse dirty memory are resident in full |
| **No delay, and a pool of freed blocks of 32 KiB or more, in 1/32 of the budget** | Chosen. Page faults of the background threads fell to 1.7% of the machine's samples, against 3.0% with the first option, together with cheaper loads |

mimalloc's heap profiler (`MIMALLOC_PROFILE`) showed 55 MB in the connections to the store. hyper grows each read buffer to
the size of recent replies, and reqwest has no setting for it. Ranged reads now use hyper directly, with 32 KiB. A connection
runs on the runtime that opened it, so a shared pool woke the workers 17,000 times a second. Each runtime now has its own pool.

The first arena kept its huge pages until [a later fix](bugs/heap-huge-pages.md). 35 to 135 MB were unexplained here, most under overload. That includes the pool, and the 50 MB of the executable offset most of
the base. The cache still has no floor against it, since a floor would let the process exceed `memory_bytes`.
