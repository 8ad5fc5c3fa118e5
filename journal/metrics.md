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

A sample is recorded with the number of fetches that it stands for, so that a rate that varies does not bias the histogram. The exporter's `record_many` is a loop,
so the node has its own buckets behind the `metrics` interface.

## Stages are waits

A stage starts when a marked future first returns `Pending`. The same call then counts as `disk` only if it reached the disk, and a hit reads no clock.
A load runs on other threads and is shared by several fetches, so `store` does not tell a peer's copy from the store's.

The time in the socket is not part of a fetch, since the kernel's timestamp would cost a system call. `pennon_rpc_pass_seconds` bounds it.
