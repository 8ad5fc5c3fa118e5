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

[docs/performance.md](../docs/performance.md) has the baseline's results on the other workloads.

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
