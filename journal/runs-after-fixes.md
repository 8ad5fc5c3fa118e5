# The workloads after the fixes since 16d2364

Every run of a release build, on idle 32-core AMD EPYC virtual machines. Each section had its own machine. Latencies are
in ms. No run had a violation, and only two of `hubline` had failed fetches.

## What the first fixes cost

In this order. "Fixed" is 95e7979 with the change of 0e959aa.

| Workload | Build | Result | Fetch p99 | Worst 10 s | Misses, % | Commit p99 | Fetches a CPU-second | Stolen cores |
|---|---|---|---|---|---|---|---|---|
| `hubline` | 16d2364 | Pass | 10.05 | 12.7 | 0 | 120 | 16,776 | 0.33 |
| `hot-table-writers` | 16d2364 | **Fail** | 91.14 | 203.8 | 2.842 | 145 | 3,398 | 0 |
| `hubline` | Fixed | Pass | 7.65 | 8.2 | 0 | 115 | 18,260 | 0.03 |
| `hot-table-writers` | Fixed | Pass | 8.10 | 9.2 | 0.018 | 144 | 3,528 | 0 |
| `hubline` | 16d2364 | Pass | 8.16 | 9.0 | 0 | 177 | 17,713 | 0.08 |
| `hubline` | Fixed | Pass | 7.93 | 8.9 | 0 | 116 | 18,022 | 0.03 |
| `hot-table-writers` | Fixed | Pass | 8.06 | 9.3 | 0.026 | 144 | 3,659 | 0 |
| `hubline` | 16d2364 | Pass | 7.58 | 8.3 | 0 | 114 | 19,337 | 0.01 |
| `hubline` | Fixed | Pass | 7.52 | 8.6 | 0 | 114 | 18,937 | 0.01 |
| `hot-table-writers` | Fixed | Pass | 8.00 | 8.8 | 0 | 145 | 3,763 | 0 |

The medians of `hubline` are 17,713 fetches a CPU-second before and 18,260 after. The difference is within the range of
16d2364's runs, so no cost shows.

## e068a09

| Workload | Result | Fetch p99 | Worst 10 s | Misses, % | Commit p99 | Fetches a CPU-second | Stolen cores |
|---|---|---|---|---|---|---|---|
| `hot-table-writers` | Pass | 9.98 | 11.6 | 0 | 153 | 2,443 | 0.04 |
| `hubline` | Pass | 8.10 | 8.8 | 0 | 115 | 18,090 | 0.01 |
| `bulk-edits` | Pass | 7.93 | 8.0 | 0.006 | 197 | 2,106 | 0 |
| `leader-pause` | Pass | 6.50 | 11.6 | 0 | 119 | 8,057 | 0.16 |
| `hot-table-writers` | Pass | 9.47 | 12.5 | 0.037 | 155 | 2,979 | 0.15 |
| `hubline` | **Disturbed** | 52.99 | 95.7 | 0 | 220 | 14,913 | 2.26 |
| `small-commits` | Pass | 6.37 | | 0 | 107 | 10,730 | 0.01 |
| `hot-table-writers` | Pass | 8.32 | 9.5 | 0.002 | 146 | 3,496 | 0 |
| `hubline` | Pass | 9.02 | 10.0 | 0 | 116 | 16,743 | 0.27 |
| `cold-tables` | Pass | 7.13 | 7.7 | 0.598 | 116 | 7,999 | 0 |
| `smoke` | Pass | 0.74 | 0.9 | 0 | 103 | 3,484 | 0 |

In the disturbed run, the generator's own start delay had a p99 of 5.4 ms, against a limit of 3.

## 0ab96dd

| Workload | Result | Fetch p99 | Worst 10 s | Misses, % | Commit p99 | Fetches a CPU-second | Stolen cores |
|---|---|---|---|---|---|---|---|
| `hot-table-writers` | Pass | 8.96 | 9.9 | 0.001 | 147 | 2,794 | 0 |
| `hubline` | **Fail** | 110.59 | 182.3 | 0 | 1,147 | 14,831 | 3.12 |
| `hot-rewrites` | Pass | 7.97 | 8.2 | 0.002 | 114 | 2,722 | 0 |
| `hot-table-writers` | Pass | 9.21 | 10.7 | 0 | 148 | 2,960 | 0 |
| `node-replacement` | Pass | 7.62 | 8.3 | 0 | 109 | 2,116 | 0.01 |
| `hot-table-writers` | Pass | 10.37 | 14.5 | 0.028 | 156 | 2,695 | 0.13 |
| `disk-tier` | Pass | 9.09 | 9.2 | 0 | 113 | 3,818 | 0 |

In the run of `hubline`, 5,066 fetches failed, against a limit of 1,159. The generator's start delay had a p99 of 20.9 ms,
which makes the run invalid. The host is the likely cause, but the run was not repeated, so **0ab96dd has no valid run of `hubline`**.

## 54ef75d, alternately with 16d2364

| Workload | Build | Result | Fetch p99 | Worst 10 s | Misses, % | Commit p99 | Fetches a CPU-second | Stolen cores |
|---|---|---|---|---|---|---|---|---|
| `hubline` | 16d2364 | Pass | 8.57 | 9.2 | 0 | 116 | 17,791 | 0.03 |
| `hubline` | 54ef75d | Pass | 8.16 | 8.9 | 0 | 115 | 18,568 | 0.01 |
| `cold-tables` | 54ef75d | Pass | 6.78 | 7.0 | 0.647 | 116 | 8,022 | 0 |
| `hubline` | 16d2364 | Pass | 8.10 | 8.7 | 0 | 115 | 18,332 | 0.01 |
| `hubline` | 54ef75d | Pass | 8.45 | 9.1 | 0 | 116 | 16,729 | 0.08 |
| `disk-tier` | 54ef75d | Pass | 8.64 | 8.6 | 0 | 112 | 4,494 | 0 |
| `hubline` | 16d2364 | Pass | 7.93 | 9.3 | 0 | 114 | 19,101 | 0.01 |
| `hubline` | 54ef75d | Pass | 7.97 | 9.2 | 0 | 116 | 19,434 | 0 |
| `hot-table-writers` | 54ef75d | Pass | 7.90 | 8.6 | 0.007 | 146 | 3,815 | 0 |

The medians of `hubline` are 8.10 ms and 18,332 fetches a CPU-second before, and 8.16 ms and 18,568 after, so no cost shows.

## b8fb774

| Workload | Result | Fetch p99 | Worst 10 s | Misses, % | Commit p99 | Fetches a CPU-second | Stolen cores |
|---|---|---|---|---|---|---|---|
| `hot-table-writers` | Pass | 8.45 | 8.5 | 0 | 145 | 3,009 | 0.01 |
| `hubline` | **Fail**, with 118,625 failed fetches | Infinite | Infinite | 0 | 3,637 | 13,679 | 4.66 |
| `bulk-edits` | Pass | 8.06 | 8.9 | 0.001 | 196 | 1,924 | 0.07 |
| `hot-table-writers` | **Fail** | 12.61 | 24.5 | 0 | 163 | 2,922 | 0.16 |
| `small-commits` | Pass | 7.62 | | 0 | 109 | 10,056 | 0.10 |
| `hot-table-writers` | **Disturbed** | 166.91 | 344.1 | 1.494 | 338 | 2,650 | 1.05 |
| `cold-tables` | **Disturbed** | 52.48 | 74.2 | 0.695 | 171 | 5,560 | 1.58 |
| `leader-pause` | **Disturbed** | 30.72 | 48.6 | 0 | 186 | 5,601 | 3.50 |

No other commit ran on this host, so a regression since 54ef75d is not ruled out. Both bad runs of `hot-table-writers`
missed the limit in their last 20 s, as 16d2364 did, and one of them had little stolen time.

## 504b1b1, without LTO

One run each, on a nearly idle 32-core machine that other work shared. `hubline` **failed** one 10 s window at 30.6 ms, because of a single second;
its p99 was 6.97 ms, with 20,031 fetches a CPU-second. `hot-table-writers` **failed** with a p99 of 88.6 ms and [2.1% misses](bugs/hot-table-evicts-fetched-rows.md#the-margin).

## cb5ff86, without LTO

On the same machine, idle, `hubline` passed its one run at 6.24 ms. `hot-table-writers` passed twice, at 7.84 and 8.38 ms with 0.025 and 0% misses.
Its third run was **disturbed**: 18.4 ms with no miss and 1.37 stolen cores.

## 232be73, alternately with 16d2364

| Workload | Build | Result | Fetch p99 | Worst 10 s | Misses, % | Commit p99 | Fetches a CPU-second | Stolen cores |
|---|---|---|---|---|---|---|---|---|
| `hubline` | 16d2364 | Pass | 8.51 | 11.1 | 0 | 116 | 17,684 | 0.06 |
| `hubline` | 232be73 | Pass | 9.92 | 13.3 | 0 | 117 | 15,529 | 0.38 |
| `hot-table-writers` | 232be73 | Pass | 8.10 | 8.5 | 0.005 | 146 | 3,572 | 0 |
| `bulk-edits` | 232be73 | **Fail** | 8.45 | 15.3 | 0 | 191 | 2,055 | 0 |
| `leader-pause` | 232be73 | Pass | 6.27 | 6.5 | 0 | 119 | 6,691 | 0.10 |
| `hubline` | 16d2364 | **Fail**, with 27,053 failed fetches | 151.55 | Infinite | 0 | 2,261 | 13,822 | 1.27 |
| `hubline` | 232be73 | Pass | 8.77 | 9.0 | 0 | 118 | 16,084 | 0.05 |
| `hot-table-writers` | 232be73 | Pass | 8.57 | 9.6 | 0.004 | 148 | 3,149 | 0 |
| `small-commits` | 232be73 | Pass | 6.56 | | 0 | 108 | 9,842 | 0.01 |
| `hubline` | 16d2364 | Pass | 8.96 | 10.2 | 0 | 131 | 16,495 | 0.13 |
| `hubline` | 232be73 | Pass | 9.09 | 10.6 | 0 | 120 | 15,828 | 0.05 |
| `hot-table-writers` | 232be73 | Pass | 9.28 | 10.8 | 0 | 150 | 2,890 | 0 |
| `cold-tables` | 232be73 | Pass | 7.23 | 7.7 | 0.676 | 119 | 6,376 | 0.01 |

Against the two passing runs of 16d2364, the mean p99 of `hubline` is 0.5 ms higher, with 7% fewer fetches a CPU-second. Earlier runs of one
commit differed by more, so these do not settle whether the fixes cost that. `bulk-edits` missed its limit in its second 10 s, with no stolen time.
It was not traced. The later commits change only a sole voter's start and the time after a restore.
