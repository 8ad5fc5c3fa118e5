# The Raft log, elections and ReadIndex

All timings are from a shared 32-core machine with a load average of 30 to 60.

## Our own log

fjall and raft-log do their own I/O, so the simulation could not tear their writes or fail their
fsyncs. The log is therefore about 500 lines over a seven-method trait. They were not benchmarked
against it.

- All unpurged entries stay in memory, so there is no read path. Snapshots are triggered by bytes,
  because an entry is a batch of 1 to 1,024 commits and openraft counts entries.
- Truncation and purging are records in the same queue as appends. openraft's core awaits both, so
  syncing them in place would stop heartbeats on a slow disk.
- Recovery stops at the first bad record and keeps the prefix. That is only an old disk, which the
  restart rule already handles, so there is no repair code.
- Recovery copies the last segment. After a failed fsync Linux keeps the pages readable and clean, and
  a second fsync would not write them.

## Failover within 2 s, and no election under load

openraft campaigns after its lease *plus* its election timeout, which its settings do not suggest:
460 to 690 ms gives 1,150 to 1,380 ms. Its default of one leader per (term, node) is kept, since a
split vote would cost another 460 to 690 ms. [failover.md](failover.md) has since shortened these times.

| Longest time without a commit | Crash | Pause | Isolation |
|---|---|---|---|
| Real processes, 500 commits/s, 7 to 9 faults each | 1,364 ms | 1,522 ms | 1,390 ms |
| Simulation, until every cache node has an answer, 60 seeds in all | 1,372 ms | 1,418 ms | 1,455 ms |

Three things in openraft's source needed a change around it:

- A follower replies in order, so a heartbeat's reply waits for the fsync of earlier entries, and a
  slow disk looks like a lost quorum. The handler answers heartbeats from the log in memory. With
  disk stalls of 2.5 s on all voters, `fault-free` sees no election. Nor did one real run of 25 s at
  a load average of up to 95, beside `dd` writing 2 GB/s, in which fsyncs took up to 456 ms.
- A leader refuses a write while its lease has lapsed, and accepts the next one in the same term. The
  sequencer builds each entry on the previous ones, so the first refusal ends a *period*, and the
  next period starts with a blank entry.
- A leader that can send but not receive keeps its followers from campaigning. openraft's
  `quorum_loss_probe_interval` falls silent as soon as the lease lapses, so a stall of 690 ms would
  cause an election. Ours counts its own ticks, and waits twice as long.

## ReadIndex outside openraft

Idle catalog nodes used 0.8 cores for `latest` alone. openraft's ReadIndex passes through the core
task and a heartbeat worker on the leader, and the core task of each follower. Ours asks each follower
whether its log shows a higher vote, and the connection's task answers.

8,000 fetches/s, half of them `latest`, no writes, 3 voters, about 1,500 rounds a second; three
alternating runs:

| | Leader, cores | Each follower, cores | Fetch p50, ms |
|---|---|---|---|
| openraft's | 0.51, 0.48, 0.47 | 0.18, 0.16, 0.15 | 1.30, 1.82, 1.49 |
| Ours | 0.33, 0.32, 0.33 | 0.08, 0.08, 0.08 | 0.87, 1.02, 1.31 |

The second binary also had 10 minutes of other changes to the catalog and the cache nodes, so only the
followers' gain is certainly this change's alone. Asking only a bare majority, and preallocating
segments, were not tried.

## A wrong guess

Pinned fetches showed a p99 of 500 ms in the first failover runs. It was the same with no fault: the
test's tiny rows had given the cache too small a budget. With room, their maximum during the
failovers was 27 ms.
