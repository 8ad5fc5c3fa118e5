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
