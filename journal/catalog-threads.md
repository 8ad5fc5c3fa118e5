# The catalog's threads, and 40,000 commits a second

**Problem.** At Hubline's load the three voters took 1.35 to 1.8 cores, most of it for wake-ups, and a read
barrier shared its threads with every commit, snapshot and archive. At 40,000 commits/s the p99 was 134 ms.

All figures are single runs on 8-core VMs, where a wake-up costs its thread 50 to 100 µs. The host's speed
varied by a fifth, which the generator's CPU time for a fetch shows, so wake-ups say more than cores.

## Fewer wake-ups

Three voters and three cache nodes, at 40,000 fetches/s and 2,000 commits/s.

| Step | Voters' cores | Their wake-ups a ms | Generator's µs a fetch |
|---|---|---|---|
| A shared runtime of 8 workers, two runs | 0.83, 0.82 | 9.8, 9.3 | 25.5, 26.9 |
| The same with one worker | 0.67 | 5.7 | 25.8 |
| One thread for each kind of work, and no request that carries only the commit index | 0.53 | 7.2 | 21.6 |
| Entries spaced by their commits' age, and [aligned barriers](read-barrier.md) | 0.48 | 5.4 | 26.3 |

One worker is cheap, but an apply of millions of rows would then stop heartbeats and barriers. So the threads
for barriers and for Raft never take the lock of the state. Sessions stay on the shared runtime, because a change
of subscriptions takes that lock and must not delay other nodes' heartbeats. One worker there would save 0.02 cores.

openraft sends each follower a second request for each entry, with the new commit index. Nothing reads a
follower's state, so only heartbeats carry the index now. A follower applies 100 ms of entries at once: its
applier wakes 15 times a second.

An entry still costs about 25 wake-ups over the three voters, as much CPU time as a hundred commits. A write
that has spent 60 ms on its upload hardly notices 10 ms more, so an entry may follow the previous one by half
the age of its commits, up to 20 ms or a number of commits, which was 48 in these runs. A lone writer and a fast store see no wait.

| Cost of that spacing | Before | After |
|---|---|---|
| Median commit at 120 commits/s | 65 ms | 77 ms |
| Median commit at 2,000 commits/s | 87 ms | 90 ms |
| Mean of 220 closed-loop writers | 76.5 ms | 81.1 ms |

300 closed-loop jobs need a mean of 75 ms for 4,000 commits/s, so the number is now 32: entries at that rate are
8 ms apart, as they were. 300 such writers then reached 3,857 and 3,950 commits/s, at 77.7 and 76.0 ms, against
3,710 and 3,560 with `9960872`, which also lacks other work on commits. Low rates keep the gain. From disk, at 120 commits/s, the voters fell from 0.66 to 0.36
cores of the service's 2.25.

The first version took the shortest wait that any queued commit allowed. Deletes have no upload, so there were
still about 125 entries a second. An entry now also waits for the mean that the previous entry's commits allowed.

## 40,000 commits a second

`catalog_benchmark commits` with 24,000 tables. Three voters and the generator saturate one VM, so these steps
ran one voter beside the generator. Each row adds to the previous one.

| Step | Seconds | p50, p99 (ms) | Longest apply (ms) |
|---|---|---|---|
| One thread decides and applies (three voters) | 40 | 1,530, 13,460 | |
| Two threads, and three helpers for the tables of a large entry | 170 | 10.3, 33.8 | |
| Ticks every 8 ms, and 8 clients in place of 20 | 150 | 10.4, 66.6 | 37 |
| For comparison, mimalloc's collection 100 times less often | 150 | 10.0, 28.9 | 171 |
| Instead, at most 16 reclaimed pages of a size for each thread | 150 | 11.0, 23.6 | 47 |
| No purge by the threads that allocate | 150 | 10.6, 19.6 | 8 |

A commit took 25 µs of one thread, nearly all in cache misses and page faults: a table is touched about once a
second. Such work spreads well over threads, and so does the copy of a table that a snapshot shares.

I expected the tail to come from those copies, and from the scans that clone the state every second. A log of
each entry's timing showed something else: an apply of 9 to 18 ms every 270 ms, which grew with the heap. After
10,000 slow-path allocations, mimalloc visits every page that the thread owns, and a thread takes a page back
whenever it frees into it. The remaining stalls were purges, which any allocating thread runs once they are due.

Voters also snapshot at different log sizes, and snapshots and the archive copy encoded deltas without decoding
them. Neither was measured by itself.

| Option | Result |
|---|---|
| Huge pages | 10% less CPU time in the applier at 25,000 commits/s, but a first touch stalls it for milliseconds |
| Preallocated log segments, or `O_DIRECT` | In a script, a sync of 40 KB took 0.35 and 0.29 ms against 0.64. Not built |
| Sending entries at once to only a quorum | Not built: it would save about 0.04 cores, and a slow follower would delay commits |

### On separate machines

Three voters on 8-core VMs of their own, and the generator with the store simulator on a fourth. Their network
goes through tunnels that use the machines' cores. **The aim of 20 ms is missed.** No run had an election.

| Run | Seconds | p50, p99 (ms) | p99 around an archive (ms) |
|---|---|---|---|
| As above | 60 | 14.2, 150 | 150 to 250 |
| With no archive | 40 | 13.1, 25.2 | |
| The archive uploaded at 40 MB/s, beside 2,000 barriers a second | 40 | 14.7, 48.4 | About 50 |
| The same with 5 clients, 2 session workers and no barriers | 40 | 14.2, 61.2 | 55 to 140 |
| The paced archive, as shipped | 300 | 23.8, 89.6 | Mostly 60 to 180 |
| The same with a send buffer of 128 KiB for the archive's connections | 300 | 15.6, 57.9 | Mostly 40 to 130 |

Barriers had the same spikes as commits, and they take no lock of the state. So I blamed the network queue, in
which four parts of 8 MiB waited, and pacing did help. The small send buffer should then have removed the spikes.
It did not, and the median differs too much between the last two runs to credit it with the rest, so I removed it.
The store simulator shares the generator's machine and tunnel, which may be the remaining cause; that is untested.

After 120 s each commit also expires one, and the leader then takes 3.3 cores and 5.5 GB. Left to try: the
store on a machine of its own, fewer requests than the generator's two commits each, and truncating a history to a
checkpoint instead of replaying its deltas.

## The lock of the state

With three voters on one idle machine the p99 was about 70 ms. Each acknowledgement took the lock of the state to read its table's placement. The applier holds that lock
for most of the time, so the session workers slept on it, and with them the feed's polls and the next commits.

| Step | Its own effect, with one voter and the generator on 8 cores of a busy VM, one run each |
|---|---|
| Acknowledgements read a copy of the placements. The same commit prefetches them for the feed, hashes the tables in flight, and uses helpers from 48 tables on, not 96. Their limit of 7, not 3, came after these runs | A p99 of 79 ms against 5,407. A later run gave 1,065 |
| A helper decodes an entry during its replication, and the helpers check whether each table is settled | The applier fell from 65% to 50% of a core. The p99 was 455 ms against that 1,065 |

Three voters on an idle 32-core EPYC VM, for 20 s with the archive, alternately and without link-time optimization. The host was busy during the third pair.

| | 712d8dbb | Both steps |
|---|---|---|
| p50 (ms) | 28.9, 26.1, 58.1 | 8.0, 9.9, 13.9 |
| p99 (ms) | 71, 67, 1,991 | 14.8, 19.5, 39.4 |
| Leader's cores | 4.3, 4.3, 4.3 | 5.2, 5.9, 6.1 |

The gain costs one or two cores, presumably for smaller entries and the helpers' wake-ups. One run of 60 s followed the third, on that busy host. Its p99 was **178 ms**, and rose from 22 to about 180 as the state grew. The sequencer
is now the busiest thread, at 13 to 15 µs a commit with a flat profile of cache misses.

I first read a third of the sequencer's time as `memmove`. That was `perf report --comm`, which adds other threads' samples of a symbol unless it also sorts by thread.
