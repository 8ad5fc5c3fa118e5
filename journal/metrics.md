# Latency histograms

## Problem

No metric gave a fetch's latency or its stages. A fetch from RAM takes about 40 µs of CPU time, and its metrics may take 1% of that.

## Options

| Option | Result |
|---|---|
| The histograms of `metrics-exporter-prometheus` for every fetch | Not built: each value enters a shared buffer, and a fetch has three or more |
| One fetch in 16 | Not built: a quiet node would omit 15 of 16 slow fetches from its log |
| A sample every 2 ms on each thread, and a task-local scope around every fetch | 1.8% of the CPU time |
| **A sample every 20 ms, and the scope only around a sample** | 0.9% |

The figures are the share of `perf` samples in the symbols of `request_trace`, `tokio::task::task_local`, `metrics` and the recorder, over 6 s on the three cache nodes of
`hubline.toml` with 160,000 rows, 40,000 fetches a second and no writes. Each is one run on 8 cores beside other work, without LTO and with 256 codegen units. They omit
the clock reads and inlined code, and include the older counters. The first guess was 1 µs for a traced fetch. It is about 5 µs, probably because its code is cold.

Three later runs of 7 s, with 16 codegen units outside the workspace and 4,000 connections, had 0.81, 0.77 and 0.89%. Every clock read of the nodes together had another 0.73 to 0.88%.
An untraced fetch reads none for its metrics, but the profile does not separate them. No build without the metrics was compared, since CPU time varies by more than 1% between runs.

A sample is recorded with the number of fetches that it stands for, so that a rate that varies does not bias the histogram. The exporter's `record_many` is a loop,
so the node has its own buckets behind the `metrics` interface.

## Stages are waits

A stage starts when a marked future first returns `Pending`. The same call then counts as `disk` only if it reached the disk, and a hit reads no clock.
A load runs on other threads and is shared by several fetches, so `store` does not tell a peer's copy from the store's.

The time in the socket is not part of a fetch, since the kernel's timestamp would cost a system call. `pennon_rpc_pass_seconds` bounds it.

## A blind diagnosis

Six cache nodes had 24 tables, about 400 fetches a second and a few commits. A script drew four targets at random: a table with several times the fetches of any other, a node whose direct reads
took 3 to 12 ms longer, a table whose directory got 503 for 60% of its requests, and a node that lost its disk once a minute. A model that had written neither the metrics nor the
script got only the metrics URLs, the logs, `pennon top` and the manual. It named all four in one attempt, at 578133bc.

| Fault | Found by | What was missing | Added to `top` |
|---|---|---|---|
| Hot table | The first row of `top` | The order of the other rows was not explained | |
| Slow disk | The mean of `pennon_cache_disk_read_seconds`: 11.6 ms against 0.25 | It took a request to each node | `SLOW_DISK_PERCENT` |
| Throttled prefix | The gauge, the node's log, and the table's id in `top` | The log names an id, and a quiet table is not in `top` | `THROTTLED`, with the table's name |
| Cold node | `pennon_warmed_bytes_total`, and the refill in the log | The manual's way failed: the node had refilled in 1.7 s, and had no miss. Nothing showed its restart | `UPTIME_S` and `COPIED_MIB`, and the metric `process_start_time_seconds` |

Nobody has repeated the diagnosis with these columns.
