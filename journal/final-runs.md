# The workloads on the final code

Two 32-core EPYC VMs, and builds without link-time optimization, with 16 code generation units. Latencies are p99s in ms. The tables of
[docs/performance.md](../docs/performance.md#the-workloads) have every run that gave a report. This page adds the order, the runs without one, and what went wrong.
After `52c5789b`, only the check of an index segment against a rollback changed (`0667cd94`).

## 1c182d60 against 37f4610 and 43c1927

In this order, each alone on the machine:

| Workload | Commit | Result | p50 | Worst 10 s | Service cores | Notes |
|---|---|---|---|---|---|---|
| `hubline` | 1c182d60 | Passes | 3.6 | 10.6 | 13.9 | No degraded second |
| `hubline` | 37f4610 | Passes | 3.6 | 10.1 | 12.0 | |
| `disk-tier` | 1c182d60 | Passes | 2.9 | 5.0 | 1.7 | |
| `disk-tier` | 37f4610 | Passes | 2.9 | 9.0 | 1.6 | |
| `disk-tier` | 43c1927 | Stopped after 220 s | | | | The load took 119 s and the preload 42. The VM waited 362 s for the host's CPUs |
| `hubline` | 1c182d60 | **Fails**, disturbed | 860 | Infinite | 14.4 | Up to 15 cores stolen until second 44. 57 degraded seconds |
| `hubline` | 37f4610 | **Fails**, disturbed | 553 | Infinite | 14.7 | Up to 12 cores stolen until second 41. 44 commits were never acknowledged |
| `hubline` | 43c1927 | Stopped after 170 s | | | | The VM waited 1,276 s for the host's CPUs |
| `disk-tier` | 1c182d60 | Passes | 3.1 | 5.4 | 1.9 | |
| `disk-tier` | 37f4610 | Passes | 3.0 | 9.2 | 1.6 | |
| `hubline` | 1c182d60 | **Fails** | 3.8 | 23.3 | 14.5 | Start delay 4.2. 1 degraded second at the event, and 6 outside it |
| `hubline` | 37f4610 | **Fails** | 3.9 | 122 | 13.3 | Start delay 4.0. 10 seconds over 15 ms |

The third pair of `disk-tier` did not run. The extra 1.2 to 1.9 cores of `hubline` were not profiled: [a smaller comparison](fetch-hit-path.md#against-37f4610) found 6%, in pings, commits and maintenance.

## Every workload at 52c5789b

Thirty minutes did not fit them in sequence, so two to four ran at once under `taskset`, in the order A, B, `hubline`, C to H. **That was a mistake for the workloads that read the disk.**
Their loads took longer than estimated, and differed by a minute or more, so one workload's load, preload or audit fell into another's measured period. The disk was not traced, and no workload was repeated alone.

- **A.** The host stole up to 10 cores until second 97 of `zone-loss`. Its seconds 91 to 93, 16 to 18 s after the zone's return, were up to 31% late, as in [earlier runs](zone-loss.md#full-runs).
  The start of the report of `slow-nodes`, with its count of violations, was cut off. Its start delay was 4.35.
- **B.** `rolling-restart` had 2,742 fetches refused for the disk, between 6 s before the measured period and its second 4. The restarts' two degraded seconds were 1% and 2% late.
- **C.** The 319 failures of `large-table` were refusals for the disk, 3 s after the node's loss. The late fetches of `many-tables` were mostly misses, except in seconds 4 and 5.
- **D.** `hot-rewrites` had 66 degraded seconds, and `bulk-edits` 33. `hot-table-writers` and `leader-pause` ran in turn on the same cores.
- **E.** `cold-tables` had 16 degraded seconds, `cold-large-tables` 43, `node-replacement` 25 and `miss-storm` 38, recovery windows included. `smoke` followed `miss-storm`.
- **F.** In `many-tables-zone-loss`, 12% and 10% of the pinned fetches were late in the first second of each event, and 5% and 3% were late misses.
- **H.** `zone-loss` stalled in seconds 7, 39 to 40, 70 to 81 and 105 to 108. `rolling-restart` was stopped after 220 s, about 10 s before the end of its measured period.

Alone at 578133bc, `rolling-restart` passed its one run, and `zone-loss` [one of its runs](zone-loss.md).

Not run: `soak`, the variants of `large-table` and `narrow-rows`, the peers, the search benchmarks, the refill and the rolling upgrade.
The next step is each failed workload alone, beside 37f4610 where that can run it, starting with `hot-rewrites` and `bulk-edits`.

## Figures of earlier commits

These stood in docs/performance.md before the runs above. "Before X" is a development build whose result commit X recorded.

`pennon bench run workloads/NAME.toml`. Latencies are p99s in milliseconds, and CPU is that of all
service processes. An empty cell was not recorded.

| Workload | Measured on | Result | Fetch | Worst 10 s | Failed fetches | Commit | Fetches a CPU-second |
|---|---|---|---|---|---|---|---|
| `hubline`, with `degraded_s = 1` on its event | `553c9389` ⁶ | One of three runs passes, with 1 degraded second at the node's loss. Two are disturbed and **miss limits**: see [below](#disturbed-runs) | 9.1 | | 0 | 130 | 15,947 |
| The same | `8beb6684` ⁶ | One run, with 15 of the 32 cores stolen, **fails** and is invalid: 17,326 fetches/s are answered | Infinite | Infinite | 10,958,490 | 83,886 | 1,623 |
| `bulk-edits` | `232be73` | **Fails** in one period of 10 s | 8.5 | 15.3 | 0 | 191 | 2,055 |
| `cold-large-tables` | Before `294bd42` ³ | Passed once, with a favorable placement | | | | | |
| `cold-tables` | `232be73` | Passes | 7.2 | 7.7 | 0 | 119 | 6,376 |
| `disk-tier` | `54ef75d` | Passes | 8.6 | 8.6 | 0 | 112 | 4,494 |
| `hot-rewrites` | `0ab96dd` | Passes | 8.0 | 8.2 | 0 | 114 | 2,722 |
| `hot-table-writers` | `232be73` | Three of three runs pass | 8.1 to 9.3 | 8.5 to 10.8 | 0 | 146 to 150 | 2,890 to 3,572 |
| `leader-pause` | `232be73` | Passes | 6.3 | 6.5 | 0 | 119 | 6,691 |
| `many-tables`, for 60 s | `d53cd7a3` ¹ | Passes, with 1 degraded second at the node's loss | 8.3 | 9.2 | 0 | 128 | 1,013 |
| `miss-storm` | `34138e9` ¹ | Passes | 6.4 | 6.6 | 0 | 113 | 15,321 |
| `narrow-rows` | `16d2364` ⁴ | Passes | | | | | |
| `node-replacement` | `0ab96dd` | Passes | 7.6 | 8.3 | 0 | 109 | 2,116 |
| `small-commits` | `232be73` | Passes | 6.6 | | 0 | 108 | 9,842 |
| `smoke` | `e068a09` | Passes | 0.7 | 0.9 | 0 | 103 | 3,484 |
| `soak` | `4c6bca7` | Passes | 6.6 | | | 102 | 2,292 |
| `store-throttle` | `34138e9` ¹ | Passes | 6.9 | 7.1 | 0 | 117 | 3,307 |
| `large-table` | `8beb6684` ⁶ | One run passes, with no degraded second. [An earlier run](refills.md#the-large-table-from-disk) had a p99 of 48 | 6.2 | 6.3 | 0 | 121 | 1,342 |
| `rolling-restart` | `8beb6684` ⁶ | One run **fails**: the restarts have 1 degraded second and the drain 2 (limits 0). `553c9389` passed two of three runs | 3.8 | | 0 | 118 | 877 |
| `slow-nodes` | `8beb6684` ⁶ | One run passes. The slow cache node has no degraded second, each slow or killed leader 1, and the paused one 2 | 6.7 | | 0 | 155 | 6,852 |
| `zone-loss` | `9b52a25b` ⁶ | One of three runs passes, with 2 degraded seconds. Two **fail**, and both stall 18 s after the dead zone's return. One of them also misses both limits of pinned fetches: see [the runs](zone-loss.md#full-runs) | 2.6, 301, 27 | | 0, 1,717, 0 | 132, 502, 371 | 1,329, 1,091, 1,245 |
| `many-tables-zone-loss` | `033d1fd0` ⁶ | One run, before [a fix of the stall at a zone's death](zone-loss.md), **fails**: the silent zone has 2 degraded seconds, and the dead one 4 with its return (limits 2). Pinned fetches have 1 and 4 (limits 0) | 9.9 | | 0 | 373 | 973 |

⁶ Without link-time optimization, on an otherwise idle VM. The figures of `553c9389` leave out its [disturbed runs](#disturbed-runs).
¹ Without link-time optimization, on another machine of the same kind. ² Without it, and before the last changes to eviction,
placement and log entries. ³ On an 8-core VM. ⁴ The machine was not recorded. ⁵ After `16d2364`, beside other work on most cores.

### Disturbed runs

In 4 of the 14 runs of `553c9389` the host stole more than 2 cores, and the generator's p99 start delay exceeded its limit
of 3 ms, which makes a run invalid. In the other ten the host stole at most 0.4 cores.

| Workload | Cores stolen | Start delay | Fetch | Worst 10 s | Commit | Degraded seconds of each event | Outside events |
|---|---|---|---|---|---|---|---|
| `hubline` | 2.1 | 4.4 | 12.2 | | 217 | 4 | 4 |
| `hubline` | 3.2 | 12.2 | 30.7 | 40.7 | 5,079 | 15 | 31 |
| `rolling-restart` | 5.6 | 12.5 | 11.1 | 54.5 | 198 | 58, 24, 11 | 1 |
| `slow-nodes` | 14.1 | 134.1 | 156.7 | 239.6 | 1,540 | 25, 25, 26, 21, 5 | 13 |

The first also refused 1,126 fetches as `Overloaded` before the measured period.

### Variants

| Workload | Measured on | Result | Fetch | Worst 10 s | Failed fetches | Commit | Fetches a CPU-second |
|---|---|---|---|---|---|---|---|
| `hubline` for 20 s with no event, on 1 million rows, three runs | `9b52a25b` ⁶ | One passes. Two are disturbed, with 0.9 and 3.2 cores stolen, and **miss limits**. [`1e19ebe2` costs the same](hubline-runs.md#1e19ebe2-against-9b52a25b) | 7.4, 38, 55 | | 0 | 119, 696, 8,585 | 16,750, 14,537, 12,114 |
| `disk-tier` for 7 s at 18,000 fetches/s and 360 commits/s, on 800,000 rows in 600 tables, three runs | `712d8dbb` with `1f71a103` ⁶ | Two pass. One, on a busy host, **fails** | 6.2, 6.1, infinite | | 0, 0, 5,723 | 118, 120, 126 | 6,706, 6,632, 4,326 |
| `hubline` for 15 s with no event, three runs | `e8ceda9b` ¹ | Two pass. One **fails** by its commits | 7.6 to 9.8 | | 0 | 117, 154, 692 | 15,569 to 18,143 |
| The same with `read.pipelining=false`, beside six busy threads | `e8ceda9b` ¹ | All three **fail**, and answer 191,786 to 199,770 fetches/s. The generator was late | 79, 356, infinite | | | 1,851 to 3,916 | 13,162 to 13,991 |
| `hubline` at 5,000 fetches/s and 100 commits/s, on 500,000 rows with no event and `--workers 2`, three runs | `e8ceda9b` ¹ | Pass. The p99 of `latest` is 1.8 to 2.2 (goal 1.5), and that of pinned fetches 0.9 to 1.3 | 1.4 to 1.8 | | 0 | 109 to 110 | 3,352 to 3,707 |
| `hubline`, with 1.3 cores stolen | `16d2364` | **Fails** | 151.6 | Infinite | 27,053 | 2,261 | 13,822 |
| `hubline`, with 2.3 cores stolen | `e068a09` | Disturbed: **misses the limit**, and the generator was late | 53.0 | 95.7 | 0 | 220 | 14,913 |
| `hubline`, with 3.1 cores stolen | `0ab96dd` | **Fails**, and the generator was late | 110.6 | 182.3 | 5,066 | 1,147 | 14,831 |
| `hubline`, with 4.7 cores stolen | `b8fb774` | **Fails** | Infinite | Infinite | 118,625 | 3,637 | 13,679 |
| `hubline` with `read.pipelining=false`, runs 1 and 2 | `34138e9` | Both pass | 9.6, 9.2 | 11.5, 10.6 | 0 | 115 | 14,653, 15,105 |
| The same, run 3 | `34138e9` | **Fails** | 11.9 | 21.1 | 0 | 117 | 14,458 |
| `hubline` at 240,000 fetches/s and 4,800 commits/s | `34138e9` | Passes | 8.8 | 9.3 | 0 | 113 | 18,066 |
| `large-table` from RAM, with `cache.ram_ratio=3`, `cache.disk_ratio=0` and `read.rate=60000`, for 50 s | `553c9389` ⁶ | Passes, with 1 degraded second at the node's loss | 9.0 | | 0 | 122 | 10,667 |
| `hot-table-writers` at 5,000 commits/s, tripled for 5 s | `34138e9` | No commit is given up. Only the 10 s with the burst miss a limit | 13.4 | 22.3 | 0 | 305 | 1,427 |
| `cold-tables`, half the cache | Before `4e8ca24` ² | Hits and commits keep their limits; 1.2% miss | 7.8 for hits | | 0 | 117 | 6,131 |
| `bulk-edits`, half the cache | `34138e9` | Hits and commits keep their limits; 55% miss | 6.6 for hits | | 15 | 191 | 1,068 |
| The same, on a busy machine | Before `0467b6e` ¹ ⁵ | They keep their limits; 51% miss | 9.2 for hits | | 22 | 264 | 1,261 |
| `small-commits`, half the cache | Before `4e8ca24` ² | Hits and commits keep their limits, but **48% of the fetches fail** | 10.8 for hits | | 3,441,484 | 118 | 1,519 |
| `narrow-rows` with `read.rate=4000`, `read.row_skew=0.65`, `write.rate=500`, `cache.ram_ratio=0.06` and `cache.disk_ratio=1.5`, for 30 s with `--workers 4` | `1f71a103` ⁶ | Passes, with no miss and no refusal | 5.1 | | 0 | 119 | 1,523 |
| The same with `data.scattered_keys=true`, so that the keys are paged | `1f71a103` ⁶ | **Fails** by its RAM, 1,929 of 1,454 MB. It has 2 degraded seconds | 5.6 | | 0 | 119 | 1,029 |

The margin is the machine's idle cores. On hosts that stole 2.8 to 6 cores, or were a third slower, nearby commits failed
`hubline.toml` without pipelining and at 240,000 fetches/s: see [hubline-runs.md](hubline-runs.md).
No rate above `--set read.rate=240000 --set write.rate=4800` was tried, so the capacity is not known. That of
[the baseline](baseline.md), `43c1927`, is 43,000 fetches/s.

### Overload

With one RPC thread on each of two nodes, on an 8-core VM before `2160db9`, the capacity is 63,800 fetches/s. At twice
that rate the service answers 108% of it, and the fetch p99 is within its limit 1 s after the overload ends.

```sh
flags="workloads/hubline.toml --set data.rows=300000 --set data.tables=600 --set cache.ram_ratio=5 --set warmup_s=3
    --set read.connections=4000 --config cache.rpc_threads=1 --cache-nodes 2 --workers 4
    --set read.rate=50000 --set write.rate=300"
pennon bench capacity $flags --set duration_s=6 --seeds 1
pennon bench overload $flags --set duration_s=18 --capacity 63814
```

### The soak

At `4c6bca7`, `soak.toml` makes 7.2 million commits in 30 minutes. The table gives the peak of each five minutes, summed
over the nodes. The live rows grow meanwhile, and the cache nodes are at their memory budget.

| Minutes | 0–5 | 5–10 | 10–15 | 15–20 | 20–25 | 25–30 |
|---|---|---|---|---|---|---|
| RAM of the service (GB) | 25.8 | 28.7 | 28.9 | 29.3 | 29.4 | 29.3 |
| Of that, the catalog | 3.7 | 4.5 | 4.8 | 5.2 | 5.2 | 5.2 |
| Catalog disks (GB) | 1.0 | 1.4 | 1.5 | 1.8 | 1.7 | 1.6 |
| Store (GB) | 13.7 | 19.6 | 20.7 | 21.0 | 22.7 | 23.2 |
| Fragments (thousands) | 46 | 47 | 48 | 51 | 50 | 51 |
| Unarchived versions (thousands) | 42 | 42 | 46 | 50 | 75 | 46 |
| Files that await cleanup (millions) | 1.18 | 1.62 | 1.62 | 1.62 | 1.65 | 1.65 |

The write amplification is 8.6 with these rows of 264 bytes, and 4.3 with Hubline's.

### Other figures of 4c6bca7

| Target | Result |
|---|---|
| With writes, half of the figure without | Met: 13,100 against 22,100 |
| `disk-tier.toml`, at most 1.1 disk reads for a row | Met |
| 70% of the disk's random reads at capacity | **Missed**: about 50% at the highest rate that passed |
| `miss-storm.toml`, with at most 1.2 times the table's bytes from the store | Met: 523 MB for about 500 MB |

`disk-tier.toml` passed at 14,000 fetches/s and 280 commits/s, with a p99 of 5.7 ms and at most 67,000 disk reads a second, and failed at 19,000.
