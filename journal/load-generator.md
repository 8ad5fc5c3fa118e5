# The load generator

## Problem

The generator must send 200,000 fetches/s over 40,000 connections from the 32 cores that also run
the service, start 99% of them within 3 ms, and check every answer, for half an hour if need be.

## Checking online

An answer at version N can depend on a commit whose acknowledgement has not arrived, or on no commit
at all if N is a compaction. Options, by reasoning and not by trial:

| Option | Why not, or why |
|---|---|
| Record everything, check afterwards | 200,000 answers/s of 10 rows are 32 MB/s of hashes |
| Check at once, and defer only mismatches | Unsound: a stale row matches a model that lacks the newer commit |
| Wait until a table's versions are contiguous | A compaction leaves a gap that no acknowledgement fills |
| **Wait for a watermark** | One time for all tables, before which every commit has an outcome. The queue is as long as the slowest commit |

All writers run in the coordinator, so acknowledgements have one clock and the watermark is a
minimum over one map. That costs 0.9 cores at 4,000 commits/s. It limits the writers to one process's
open files, so above 30 cache nodes the 300 writers share clients.

Workers on other machines keep an interval for the coordinator's clock, from round trips, and widen
it by 0.1% of the time since the last one. The checks take the lower bound for the time of sending
and the upper bound for the time of the answer. On loopback the interval was 0.42 ms wide.

## The cost of a worker

The guess was 30 µs for a fetch of 43 KB. It is 44 µs against the bare server and 57 µs through the
Rust client. The profile is flat: 63% kernel, and cache misses on sockets and connection state that
round-robin use of thousands of connections keeps cold. With the first estimate, `hubline.toml` got
12 workers at 95% load and fell behind; with batching, 11 are enough.

75,000 fetches/s, 15,000 connections, 6 workers, no writes, 4 s, one run each on a shared machine:

| Change | Server | Worker µs a fetch | Server cores | p50 ms | p99 start delay ms |
|---|---|---|---|---|---|
| None | bare | 43.5 | 2.49 | 0.24 | 0.27 |
| Priority | bare | 44.1 | 2.50 | 0.25 | 0.27 |
| Priority, polling every 250 µs | bare | 38.2 | 2.14 | 0.43 | 0.47 |
| None | Pennon | 56.3 | 4.51 | 1.29 | 33.28 |
| Priority | Pennon | 56.8 | 4.46 | 0.96 | 0.40 |
| Priority, polling every 250 µs | Pennon | 53.3 | 4.13 | 1.05 | 0.51 |

- **Polling** saves the wake-up of a sleeping worker, which on loopback the server pays for. It
  lowers every server's CPU time, the peers' too, by 7 to 14%. The first runs with it collapsed, and
  I suspected the runtime's park hook. It was other load on the machine: pinned to 8 contended
  cores, runs with and without polling collapsed alike. The report has shown the workers' wait for a
  core since then.
  The interval is now 1 ms, and the fetches of one interval share writes: see fetch-threads.md.
- **Priority** (nice -10) costs nothing on an idle machine. The 33 ms above came with other load.
- **A bitmap of written ids** in front of the model took the lookup of the expected row from 3.9% of
  a worker's time to 0.6%.
- A worker that was over 1 s late still sent every fetch, each already failed, and never caught up.
  It now counts them as failed without sending them.
- With 2 workers, `leader-pause.toml` was invalid on a loaded machine: the p99 start delay was 68 ms
  with the pause and 12 ms without. The probable cause is the burst of answers after the election. A
  workload with a leader fault now gets five times the workers.
