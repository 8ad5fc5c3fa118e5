# Workloads after the fixes of cluster version 7

**Question.** Did the fixes of the deadlocks and of placement repair `miss-storm.toml`, and did they break a workload that passed?

Each run was alone on an idle 32-core EPYC VM, with default settings and a build without LTO. No run had a wrong answer.

## `miss-storm.toml`

db0b253b has the fix of the delegated loads. The runs alternated with 2dfe3a81.

| Commit | Failed fetches | Degraded seconds | Fetches per CPU-second | Generator's p99 start delay, ms |
|---|---|---|---|---|
| 2dfe3a81 | 0, 0, 26,836 | 5, 7, 25 | 16,790, 14,649, 10,855 | 942, 950, 926 |
| db0b253b | 0, 0, 0 | 5, 5, 5 | 15,827, 16,693, 17,259 | 844, 967, 705 |

The hang of 20 s showed once on 2dfe3a81 and never after the fix. Three runs prove little by themselves: `delegated_loads_deadlock_at_shard_split` is the evidence.
**All six runs are invalid**, since the generator falls behind at the wipe, so the workload still fails. In the 5 s after the wipe 18 to 25 cores are busy, against 4 before it.
The steady p99 rises from 6 to 9 ms after 3 to 5 s of traffic on both commits. Neither is traced.

## The planner

fa920d09 has the reports of coverage and the one function that removes a replica. Each workload ran once, and 2dfe3a81 did not run beside it.

| Workload | Verdict | Fetch p99, ms | Degraded seconds | Failed fetches |
|---|---|---|---|---|
| `hubline` | Disturbed: the host stole 1.15 cores, and the generator was 3.41 ms late (limit 3) | 10.94 | 2 | 0 |
| `zone-loss` | Passed | 2.48 | 2 | 0 |
| `node-replacement` | Passed | 4.32 | 0 | 0 |
| `many-tables` | Passed | 5.73 | 0 | 0 |
| `rolling-restart` | Passed | 2.19 | 0 | 0 |
| `large-table` | **Failed**: the worst 10 s had a p99 of 15.62 ms (limit 15). It stalls in seconds 9 and 10 with no fault, as 2dfe3a81 does | 7.01 | 2 | 0 |

## The cost of all fixes

e578d092 has every fix but the limit on warming a copy again. Its runs of `hubline.toml` alternated with those of 2dfe3a81, and all six passed with no failed fetch.

| Commit | Fetch p99, ms | Degraded seconds | Commit p99, ms | Fetches per CPU-second |
|---|---|---|---|---|
| 2dfe3a81 | 9.60, 8.89, 8.83 | 0, 0, 0 | 153, 125, 124 | 13,882, 14,516, 14,897 |
| e578d092 | 10.05, 8.77, 9.21 | 1, 0, 0 | 139, 125, 156 | 13,633, 15,371, 13,951 |

The ranges overlap, so three pairs show no cost. The medians differ by 4% in both the p99 and the CPU time, against the new code. No fix was timed by itself, and neither were searches.

On e578d092, one run each of `zone-loss` (p99 2.70 ms), `cold-tables` (6.37), `hot-rewrites` (3.84) and `node-replacement` (4.64) passed.

## The checkers

On f786a213, beside the test suite, each of the three independent checkers ran unchanged for 120 s with seed 711, and found no violation.

| Checker | Writes | Reads | Faults |
|---|---|---|---|
| `history_check.py` | 13,651 | 25,205 | 10 |
| `promise_check.py` | 3,783 | 13,956 | 9 |
| `edit_check.py` | 12,287 | 20,289 | 9 |

On 00b438da a model upgraded a loaded cluster of the real 2dfe3a81 binary node by node, rolled it back, upgraded it again and finalized it, with old and new clients.
Its 7,090 writes and 16,857 reads over 23 restarts had no violation, and the disk tiers were kept.
