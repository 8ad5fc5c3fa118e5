# Comparing with other servers

## Problem

At 150,000 fetches/s, `bench peers` ran 19 Valkey processes, 10 bare servers and 3 cache nodes. With
fewer servers, more fetches share a write, which favored Pennon. Valkey had its default settings, no
peer ran without pipelining, and none read a disk.

All servers now get the process count that the slowest single-threaded peer needs. Every figure below is
one run of 5 to 8 s on an 8-core VM, in fetches a CPU-second.

## From RAM

300,000 rows, 32,000 fetches/s, 8,000 connections, 4 processes:

| Server | Pipelined | Not pipelined |
|---|---|---|
| Bare | 26,800 | 25,300 |
| Valkey 9.1, defaults | 22,600 | 23,100 |
| Valkey, sending values of 1 KiB or more without a copy, and `hz 1` | 28,800 | not run |
| Pennon `get` | 10,300 | 9,900 |

The bench now starts Valkey with those settings. That it then beat the bare server is either noise or
a sign that the bare server is not the roofline. Pennon's figure includes the catalog and the read
barriers, whose cost hardly depends on the rate, and this rate is a sixth of Hubline's.

## From disk

`disk-tier.toml` with 600,000 rows in 600 tables, `disk_ratio=2`, 3,000 fetches/s and 3 processes. The
RAM budget is 1,371 MB.

| Server | Fetches a CPU-second | p99 ms | Peak RAM MB |
|---|---|---|---|
| memcached 1.6.18 with extstore | 1,795 | 5.6 | 1,261 |
| Kvrocks 2.14 | 1,381 | 6.2 | 1,913 |
| Pennon `get` | 1,632 | 2.8 | 1,009 |

Both peers read through the page cache. The bench empties it four times a second, which did not hold
Kvrocks to the budget.

- **Kvrocks with blob files** answered 583, against 1,285 without, at 1,000,000 rows and 6,000 fetches/s.
  Other block sizes were not measured.
- **memcached evicts rows** that arrive faster than it writes them, so evictions are off and the loader
  repeats a refused `set`. That load took 99 s for 4.3 GB, until a tenth of the memory was kept free.
- **memcached at `disk_ratio=1.3`** gave answers that failed the checks. It probably drops rows once its
  file is three quarters full. This was not traced.

## After the work on the hit path and the disk path

An 8-core VM again, with builds that have no link-time or profile-guided optimization. Every client now has the same
socket options, and the bare server polls every millisecond, as a cache node does. Figures are fetches a CPU-second.

From RAM: `hubline.toml` with 500,000 rows in 600 tables, 40,000 fetches/s, 10,000 connections and 4 processes. The first
two runs of each row alternated. The third is from a later build, and its host was faster.

| Server | Pipelined | Not pipelined |
|---|---|---|
| Bare | 35,800, 35,700, 40,700 | 25,700, 26,600, 31,100 |
| Valkey 9.1 | 30,700, 32,600, 36,300 | 22,600, 22,700, 26,400 |
| Pennon `get` | 17,300, 15,100, 20,000 | 12,200, 12,100, 16,400 |

So `get` reaches about half of the bare server and 55 to 60% of Valkey, where the target is 90% of the bare server. In the last
pipelined run its RPC threads took 1.49 cores against the bare server's 0.98. The catalog took 0.26, and other threads 0.25.
Much of those two does not grow with the rate, which here is a fifth of Hubline's.

From disk: `disk-tier.toml` with 600,000 rows in 600 tables, `disk_ratio=2`, 6,000 fetches/s and 3 processes, one run with every answer correct. The RAM budget is 1,364 MB.

| Server | Fetches a CPU-second | p99 ms | Peak RAM MB |
|---|---|---|---|
| memcached 1.6.18 with extstore | 2,240 | 26.4, with a start delay over its limit | 1,196 |
| Kvrocks 2.14 | 2,140 | 11.7 | 1,723 |
| Pennon `get` | 5,160 | 10.1 | 1,038 |

That is 2.3 times the better peer. The peers' page cache was emptied, not capped, and Kvrocks exceeded both budgets.

- **Kvrocks with blocks of 4 KiB** answered 1,750 against 1,530 with its default, in 450 MB less RAM (one run each at 4,000 fetches/s).
- **memcached lost rows at `disk_ratio=2` too**, and a third of its fetches failed. Its counters showed that it evicts them when it moves
  memory between size classes (`slab_reassign_evictions_nomem`), even with evictions off. Without that mover it refused the load. So the
  loader now repeats until it finds every row. The failure at 1.3 may have had the same cause, and was not run again.

## The first comparison (4c6bca7)

These runs were on 32 cores, with Valkey's defaults and, at 150,000 fetches/s, the unequal process counts.

The roofline is a bare server that only gathers rows and sends them. It has no versions, and neither
has Valkey 9.1. Half of Pennon's fetches are linearizable, and its CPU time includes the catalog. Writes
are off. Each figure is fetches a CPU-second, as the median and range of three runs.

```sh
pennon bench peers workloads/hubline.toml --set data.rows=1000000 --set read.rate=150000 \
    --set warmup_s=4 --set duration_s=6 --repeats 3
```

| Server | Saturated, 96 connections | 150,000/s, 40,000 connections | Its p99 (ms) | Its client's µs a fetch |
|---|---|---|---|---|
| Bare | 58,900 (53,300 to 59,000) | 34,400 (32,900 to 34,800) | 2.3 | 27 |
| Valkey `MGET` | 27,800 (22,900 to 28,300) | 18,500 (18,400 to 19,400) | 2.5 | 42 |
| Pennon `take` | 38,500 (32,700 to 38,700) | 23,300 (22,800 to 23,600) | 6.0 | 31 |
| Pennon `get` | 33,500 (29,000 to 38,700) | 22,100 (21,200 to 22,100) | 6.1 | 32 |

Twice Valkey is 94 to 108% of the roofline. Saturated, Pennon's three fetching threads each answer 69 to
79% of what a bare server does. The difference is mostly cache and TLB misses in the lookup of a row
at a version. Read barriers and maintenance take another 0.6 cores.
