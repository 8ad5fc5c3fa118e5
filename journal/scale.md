# Scale on separate machines

[docs/performance-cluster.md](../docs/performance-cluster.md) has the machines, the commands and the
reported runs. This file has the decisions and the other trials. Each figure is one run.

## Two fixes from the first runs on 100 cache nodes

**Overloaded tables did not get copies** (`3010fad`). 6% of the fetches failed for as long as the run
lasted, for three reasons:

- Refused fetches did not count as load. They now do, because the planner needs the offered load.
- Every new copy warmed from one replica in small batches, and each request waited in that overloaded
  replica's queue. Nodes now start with different replicas, and a table with four copies or more is
  warmed in batches eight times as large.
- A new leader dropped a hot table's copies on its first load reports, which are low because
  linearizable fetches wait during an election. It now collects reports before it rebalances.

**A fixed health check delay amplified slow writes** (`35cabd0`). After 250 ms a waiting write pinged
its node. Slow commits thus caused pings, failovers and duplicate writes that slowed them further, and
the median commit stayed at 1.8 s. The delay is now three times the mean write latency, from 250 ms
to 2 s.

After both, at about `d479256`, 100 two-core cache nodes and 80 workers ran Hubline's rates with small
rows: fetch p99 18.3 ms with session consistency (12.6 without writes) and 32.3 ms linearizable,
commit p99 about 310 ms, the leader at 1.2 of 8 cores.

## Lowering the fetch p99 at Hubline's rates

At `3d417c2`, with small rows, for 20 s, on 4-core machines. Unless a row says otherwise: 32 cache
nodes, 48 workers, session consistency, 512 MiB, `rpc_threads` 2, `rpc_poll_interval_us` 0.

| Trial | p50, p99 (ms) | Conclusion |
|---|---|---|
| Linearizable, polling every 500 µs | 11.8, 37.9 | No better than 100 small nodes. The leader's machine carries 47,000 packets/s |
| Polling every 500 µs | 3.9, 20.9 | 4 fetches failed |
| No polling | 3.6, 17.4 | Kept, though the difference is within the variation between runs |
| `rpc_threads` 1, `worker_threads` 1 | 4.7, 21.4 | Fewer threads saved 4% of the CPU time and no latency |
| Without the 16 machines with the most steal time: 36 nodes, 28 workers | 4.1, 21.6 | The steal time moved to other machines |
| 24 nodes of 176 MiB, `ram_ratio` 2.5 | 13.5, 56.8 | Still 5.58 GB of 5.21 GB. Reads queued for the disk, and 1,438 fetches failed |
| 8-core machines, 60 s | 3.4, 22.1 | The p99 of each 10 s fell from 36.9 to 13.0 ms at a constant load |
| The same without the 8 machines with the most steal time, 40 workers | 3.1, 12.2 | Passes. Six minutes later the same machines had about 18 ms before any fault |

The machines account for much of the tail. During these trials a one-byte TCP echo from a worker's
machine to a cache node's had a p99 of 5 to 15 ms for the median pair, and 24 to 74 ms for the worst.
A cache node's machine carries 23,000 packets/s for 6,700 fetches/s, and spends three times Pennon's
CPU time outside Pennon.

Linearizable reads miss 15 ms even at 10,000 fetches/s (18.3 ms, full rows), since they take three
round trips. Not tried: a leader lease, which would remove one of them but make linearizability depend
on clocks; a longer barrier interval, for fewer packets at the leader; dedicated hosts.

The RAM budget is a multiple of the data, which small rows cut to a sixteenth, while three catalog
nodes take 0.8 to 1.5 GB whatever the row size.

## Scaling

A bisection on the p99 would have measured the steal time, so these runs are saturated.

- With 50 commits/s for each cache node, 16 nodes answered 84,020 fetches/s and 64 nodes 214,414, which
  is 0.64 times linear from 16. In the latter the coordinator, which runs every writer and updates 128
  workers, saturated its tunnel: 76,000 packets/s, and 4,500 dropped a second. The median commit took
  14 s, 9,521 commits were given up, and 1.2% of the fetches failed. There was no violation. The
  reported runs therefore keep 200 commits/s at every size. Scaling with proportional writes needs
  writers on several machines.
- Four nodes gave 14,971, 19,311 and 21,448 fetches/s on three sets of machines. The ratios use the
  highest.

## Open

- A step from idle to the full rate overloads the first replicas of the hot tables during the warm-up:
  129,000 errors with full rows on 32 nodes, and 52,000 with small rows on 100 two-core nodes.
- With `--url` the bench reports 0 MB of cache disk, so it does not check the disk budget.
