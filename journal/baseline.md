# The baseline

The baseline is commit `43c1927`, the first at which `smoke.toml` passed. It is not a naive version:
it already has row pages, the binary transport and shared uploads.

All figures are from 32-core AMD EPYC VMs that ran nothing else. No run had a violation.

## Capacity on hubline.toml: about 43,000 fetches/s

`pennon bench run workloads/hubline.toml --set 'event=[]' --set read.rate=R --set write.rate=R/50 --set seed=S`

| Seed | Passed | Failed, with the commit p99 |
|---|---|---|
| 2 | 22,350, 33,450, 40,900, 43,000 | 44,100 (2,998 ms), 45,200 (2,130 ms), 50,000 (RAM over budget) |
| 3 | 43,000, 45,150. Nothing higher was tried | |
| 4 | Nothing lower was tried | 40,850 (506 ms), 43,000 (508 ms) |

At 43,000 the service took 7.4 cores, which is 5,850 fetches a CPU-second, and the generator 77 µs a
fetch. The limit is the commit p99 of 500 ms, and the result is marginal: seed 2 failed at 508 ms when
it was repeated under `perf`. The fetch p99 stayed between 3.9 and 4.4 ms. The run at 50,000 was the
machine's first and had a commit p99 of 103 ms, so the later runs may have been limited by the disk
under the store simulator. That was not investigated.

At the full 200,000, six runs all failed. The generator ended 10 to 16 s behind, the service took 17.3
to 17.9 cores, and the commit p99 was 0.74 to 9.9 s.

## The other workloads, against 4c6bca7

`pennon bench run workloads/NAME.toml`. Latencies are p99s in milliseconds, and CPU is that of all
service processes.

| Workload | `4c6bca7`: result | Fetch | Commit | Fetches a CPU-second | Baseline: result | Fetch | Commit | Fetches a CPU-second |
|---|---|---|---|---|---|---|---|---|
| `smoke` | Passes | 2.6 | 91 | 2,343 | Passes | 2.1 | 92 | 1,881 |
| `hubline` | See [hubline-runs.md](hubline-runs.md#earlier-runs) | | | | Falls 10 to 16 s behind | | 740 to 9,900 | |
| `disk-tier` | Passes | 4.8 | 96 | 1,827 | Over the RAM budget | 4.7 | 96 | 1,569 |
| `hot-table-writers` | Passes | 6.0 | 138 | 1,428 | Passes | 10.6 | 148 | 1,003 |
| `miss-storm` | Passes | 5.8 | 105 | 16,667 | Over the RAM budget, and invalid | 6.0 | 100 | 8,701 |
| `leader-pause` | Passes | 4.1 | 103 | 3,472 | Over the RAM budget, and invalid | 4.3 | 103 | 2,830 |
| `store-throttle` | Passes | 5.4 | 101 | 2,821 | Misses the commit p99 | 4.8 | 602 | 1,814 |
| `soak` | Passes | 6.6 | 102 | 2,292 | Not run | | | |

In `leader-pause.toml`, commits resume after 1.25 s.

Commits at `4c6bca7`:

| Run | Commits/s | p99 (ms) | Mean of the median and the slowest writer (ms) |
|---|---|---|---|
| `hot-table-writers.toml` | 2,000 | 138 | 80, 83 |
| The same with `--set write.rate=5000`. It passes, and nothing higher was tried | 4,992 | 195 | 98, 100 |
| 300 jobs with one commit in flight each | 4,369 | 102 | 69, 71 |

## Profile

`perf record -a -e cpu-clock -F 199` for 10 s at 43,000 fetches/s. It includes the generator and the
store simulator. The machine was 68% idle, and of the rest 57% was in the kernel.

| Thread | Share of all samples | Symbol | Share of all samples |
|---|---|---|---|
| RPC threads | 12.0% | `_raw_spin_unlock_irqrestore`, mostly wake-ups | 4.37% |
| Tokio workers of all nodes | 9.9% | `finish_task_switch` | 3.00% |
| Generator | 8.8% | `_copy_from_iter` | 1.27% |
| Lance's pool | 0.8% | `mi_wmalloc_small` | 0.93% |
| Background | 0.4% | `_copy_to_iter` | 0.68% |
| | | `Node::try_fetch` | 0.38% |

Waking threads cost several times more than copying rows. [fetch-threads.md](fetch-threads.md) and
[fetch-hit-path.md](fetch-hit-path.md) continue from here.
