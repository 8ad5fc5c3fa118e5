# Hubline's load on one machine

`hubline.toml` runs the service, the store simulator and the generator on 32 cores. This entry has the
runs of the whole machine. The entries on commit groups, the read barrier and the hit path have each step.

## After the first steps (14abe0a)

Commit groups, a 1 ms barrier, threads that follow the load and the new eviction were in. One run each,
on an idle machine whose host was slow: the generator took 52 to 55 µs a fetch, against 39 on another.

| Run | Fetches/s | Failed | Busy cores | Fetches a CPU-second |
|---|---|---|---|---|
| `hubline.toml`, with 0.99 cores stolen | 180,090 | 1,147,350 | 27.5 | 11,295 |
| With `read.pipelining=false` | 139,762 | 3,369,852 | 28.7 | 8,526 |
| With no event, for 25 s | 195,228 | 118,677 | 28.2 | 11,858 |

The guess was that cheaper commits would be enough. They were not: commit threads took 1.5 cores and
background threads 1, but RPC threads took 11 to 12 and the workers 10 of their 11. On such a host the
cost of a fetch is the limit, on both sides. Hedges added 5% to the load.

## Where a fetch's time goes (9ee10de)

A faster host, an incremental build, and the short form of the workload:

```sh
pennon bench run workloads/hubline.toml --set data.rows=1000000 --set 'event=[]' --set warmup_s=5 \
    --set duration_s=12 --set read.connections=53000 --set cache.ram_ratio=3.5
```

| RPC threads | p99 (ms) | Busy cores | RPC threads running | Waiting for a core |
|---|---|---|---|---|
| The bench's cap, with a profiler running for 4 s | 18.2 | 24.7 | 9.4 | 2.2 |
| No cap | 12.7 | 24.0 | 9.5 | 2.4 |

The profiler disturbed the first row, so these two runs do not show that the cap was worse. Of the RPC
threads' samples, the lookup took 16%, the copy into the reply 13%, the kernel's zeroing of socket pages
4% and its copy 3%. The rest was flat.

## Scheduler hints: no gain

Seven cores idle while about twelve threads wait for one. Linux lets a thread ask for a shorter time slice,
which should let it preempt at a wake-up. One run of 36 s switched between three settings every 3 s. The
table has the worst second's p99 in each round, in ms. The run drifted upwards as compaction began.

| Setting | Round 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Default | 31 | 23 | 25 | 35 |
| Slices of 400 µs for RPC threads and 100 µs for the catalog's and its client's | 17 | 28 | 37 | 72 |
| The same, and `SCHED_BATCH` for the cache nodes' other threads | 16 | 44 | 66 | 143 |

An untested explanation of the idle cores: a guest does not wake a thread on a virtual CPU that the host has
descheduled, and a halted one is.

## Against the release (05707ce and 8f4e5eb)

Alternately on an idle machine, in this order. The host disturbed the first three runs.

| Commit | Fetch p99 | Worst 10 s | Failed | Commit p99 | Fetches a CPU-second | Generator's µs a fetch |
|---|---|---|---|---|---|---|
| Old | Failures | Failures | 2,930,315 | 1,827 | 10,448 | 56.1 |
| New | Failures | Failures | 190,320 | 469 | 13,441 | 35.8 |
| Old | Failures | Failures | 1,137,509 | 289 | 12,294 | 48.7 |
| New | 24.8 | 97.8 | 0 | 142 | 14,635 | 32.0 |
| Old | 127 | Failures | 34,616 | 181 | 12,858 | 43.1 |
| New | 15.4 | 61.2 | 0 | 125 | 14,316 | 32.9 |

Each commit ran its own generator. By 10 s, the new commit's undisturbed p99s were 7.7, 7.2, 7.7, 97.8, 16.8,
12.9 and 7.5, 7.0, 14.8, 10.2, 61.2, 13.5 ms. The node is lost at 30 s and returns at 45 s. In both runs the
commit p99 rose from 117 to over 300 ms between 25 and 35 s, which is not traced. LTO and PGO are untried.

The hot table at 5,000 commits/s, tripled for 5 s, does not recover: its commit p99 was still 21 s at the end, on
7 busy cores, with 38,897 conflicts.

## The release profile (9960872)

Four builds took turns on the short form of the workload, three runs each. The host's speed drifted by 15%
between runs, so each figure has the generator's cost beside it, which is built the same way.

| Build | Build time (s) | Fetches a CPU-second | Generator's µs a fetch |
|---|---|---|---|
| Cargo's defaults | 391 | 14,117, 16,818, 17,080 | 32.7, 27.5, 26.8 |
| **Thin LTO, one codegen unit** | 667 | 15,590, 15,088, 18,723 | 30.8, 31.5, 24.2 |
| Fat LTO, one codegen unit | 1,111 | 14,840, 15,268, 18,918 | 31.8, 30.2, 23.6 |
| Thin LTO and PGO | 636 and 787 | 15,778, 18,623, 16,389 | 28.9, 24.4, 28.2 |

The ranges overlap. The estimate of 9% compares the runs in which nothing was stolen, of which there is one
or two for each build. Fat LTO and PGO showed nothing beyond it, which fits a profile of kernel time and cache misses.
The PGO profile came from an overloaded run at 30,000 fetches/s. The first three builds shared the machine.

## The first passes

These are all whole runs after 9960872, in order. The commits between differ in many steps, so no row shows one step's gain.

| Build | Form | Stolen cores | Busy cores | Generator's µs a fetch | Fetch p99 | Worst 10 s |
|---|---|---|---|---|---|---|
| 9960872, two runs | Default | 2.9, 3.2 | 24.0 | 46, 44 | Failures | Failures |
| 9960872 | 110,000/s | 0.2 | 18.9 | 40 | 8.1 | Passes |
| Smoother merges, paced warming, a cheaper generator and catalog; no LTO | Default | 0.2 | 18.0 | 25 | 10.9 | 13.1 |
| The same | No pipelining | 0.1 | 24.4 | 43 | 35.6 | 59.4 |
| With LTO | No pipelining | 6.0 | 24.5 | 54 | Failures | Failures |
| The same | 240,000/s | 2.8 | 20.8 | 26 | 157 | 203 |
| No LTO, a poll every 2 ms | No pipelining | 0 | 24.6 | 45 | 104 | 159 |
| 34138e9 | Default | 0.64, 0.06, 0.04, 0.01, 0.01 | 16.0, 15.5, 15.6, 14.2, 15.0 | 19 to 23 | 21.3, 7.8, 7.8, 7.9, 7.9 | 48.1, 8.4, 9.5, 11.5, 10.0 |
| 34138e9 | No pipelining | 0.12, 0, 0 | 21.4, 20.7, 21.5 | 37 to 38 | 9.6, 9.2, 11.9 | 11.5, 10.6, 21.1 |
| 34138e9 | 240,000/s | 0.02 | 18.8 | 22 | 8.8 | 9.3 |

The third run without pipelining missed although nothing was stolen, so the goal that only a disturbed run may miss
does not hold yet. That form runs at 21 cores, and runs fail from about 22. The last host may also have been a fast one.

A trace of each second showed that the jump of the commit p99 at 30 s is the kill itself. What raised the fetch
p99 were short peaks of CPU time: a wave of large merges (2 cores), the voters' simultaneous snapshots (2 cores) and
warming (3 to 4). Two runs with no event had a commit p99 of about 560 ms, which matches the former timeout of a fill, and is not traced further.

## Earlier runs

These are all runs of the whole workload from `b439692` to `164b02b`:

| Commit | Fetches/s | Fetch p99 | Worst 10 s | Failed, of 12 million | Commit p99 | Fetches a CPU-second |
|---|---|---|---|---|---|---|
| `b439692` | 199,967 | 15.7 | 26 | 2 | 114 | 13,471 |
| `4c6bca7` | 199,325 | 151 | Failures | 38,517 | 184 | 12,765 |
| `4c6bca7`, seed 3 | 199,490 | 113 | 206 | 23,281 | 159 | 13,105 |
| `164b02b` | 199,939 | 46 | 74 | 1,686 | 146 | 13,196 |
| `164b02b` | 199,032 | 143 | Failures | 51,890 | 186 | 13,518 |

With no event, the capacity at `7187768` was 154,000 fetches/s, for four seeds, at 12,150 fetches a CPU-second.

All runs in the table carry 4,000 commits/s. In the second and the last, the generator itself was too late for a valid
run. The service takes 15 cores and the generator 8.5, so a busy thread often waits for a CPU. The worst
periods follow the lost node's return. [fetch-threads.md](fetch-threads.md) has the analysis.

## 1e19ebe2 against 9b52a25b

On an otherwise idle 32-core EPYC VM, without link-time optimization. Latencies are p99s in ms, and no answer was wrong. The commits ran alternately, with
`data.rows=1000000 event=[] warmup_s=5 duration_s=20 read.connections=53000 cache.ram_ratio=3.5`.

| Commit | Cores stolen | Result | Fetch | `latest` | Commit | Fetches a CPU-second |
|---|---|---|---|---|---|---|
| `1e19ebe2` | 0.01 | Passes | 7.9 | 8.6 | 120 | 16,905 |
| `9b52a25b` | 0.02 | Passes | 7.4 | 8.1 | 119 | 16,750 |
| `1e19ebe2` | 0.19 | Fails | 9.5 | 10.9 | 532 | 14,578 |
| `9b52a25b` | 0.89 | Disturbed | 37.9 | 44.3 | 696 | 14,537 |
| `1e19ebe2` | 4.78 | Disturbed, 33 failed fetches | 189 | 208 | 9,634 | 12,639 |
| `9b52a25b` | 3.20 | Disturbed | 55.3 | 66.6 | 8,585 | 12,114 |

The CPU cost shows neither a regression nor a gain. Only the first pair had a quiet host.

One full run of `8beb6684`, with `event.degraded_s=1`, had 15 cores stolen and a start delay of 1,098. It answered 17,326 fetches/s, failed 10,958,490 fetches,
and left 201 commits unacknowledged. All 60 seconds were degraded. It was not repeated.
