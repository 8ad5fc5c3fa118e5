# 100,000 tables

All runs were on a 32-core VM that other builds kept saturated, without LTO, and are single runs unless stated.
So CPU time, memory and counts hold, and rates and latencies are only bounds.

## The problem

Every job visited every table. With 50,000 tables of 16 rows on each of two cache nodes (`benchmarks/many_tables.py`):

| | Before | Closed tables, planner window, settled tables | And no shared object for a create, with **100,000** tables |
|---|---|---|---|
| Idle cores of a cache node | 0.81 | 0.13 | 0.04 |
| Idle cores of the leader, and of a follower | 0.34, 0.13 | 0.12, 0.04 | 0.11, 0.05 |
| MB of a cache node, of the leader, of a follower | 433, 985, 540 | 342, 526, 388 | 307, 759, 650 |
| Restart from a warm disk | Over 60 s, 27 CPU-s | 4.4 s, 1.4 CPU-s | 1.9 s, 1.5 CPU-s, 124 MB |
| Restart with an empty disk | | 4.5 s, 1.0 CPU-s | 2.7 s, 3.8 CPU-s |
| CPU for a create, over all nodes | 3.6 ms | 3.0 ms | 2.6 ms |
| A table's first `get`, p50 | 1.1 ms | 1.8 ms | 0.9 ms |

The changes of the middle column were not measured one by one. The first two columns' idle period still had merges of the new tables.

## A cache node closes its idle small tables

| Option | Verdict |
|---|---|
| Keep every table open, and give each job a dirty set | Not built. Seven jobs would each need one. An open table still takes 14 kB, and a restart would subscribe to and index each |
| Subscribe to all, and build indexes on demand | Not built. It keeps the histories, and a new leader would renew a million subscriptions |
| **Close them, and keep only the keys of their pages** | Chosen. The jobs visit open tables as before, and those are the ones in use |

A closed table needs the leader to open, though [not for a pinned version](pinned-fetches-without-a-leader.md#closed-tables). So a node closes nothing up to 4,096 tables,
and never a table whose index would take long to build.

A second copy does not open for a commit. The leader sends it the table's id, and it reads the head in a batch and copies what the fill did not
bring. The same check warms a node: 256 heads for one request, and no subscription. A sweep repeats it, because that hint is lost with a leader.

- A job that held the list of open tables through a slow pass kept all of them in use. The export now holds ids.
- The first `get` of a table whose rows were on the disk asked a peer for their keys, and then cached them as a run. It now reads its own rows.
- A table that was only described stayed open for 30 s on any node, beyond the limit on idle tables. It now counts.

## The planner takes a window

| Option | Verdict |
|---|---|
| Plan only tables that changed or were fetched | Not built. In `many-tables.toml` nearly half of all tables are fetched within 30 s, and a lost node's tables do not change |
| Derive the primary from the set of unreachable nodes | Not built. Every reader of a placement would need that set, and lost copies would still need a pass |
| **Plan the large and hot tables, and a rotating window of the rest** | Chosen. Up to 4,096 tables nothing changes |

Tables outside the window count as sums for each node. A table in it is charged for those that it stands for. Otherwise a full cluster would take every second
copy in the window, hot ones included. The planner's 16 KiB for each copy would have been a quarter of the disks of `many-tables.toml`, and is now 1 KiB.

## Ticks skip settled tables

A stored deadline queue would have been a new apply rule, with a migration. Instead a tick still covers the same range of ids, and visits only those in a
derived set. A table leaves it when no time can change it, and every mutable access puts it back. A visit to any other table has no effect, so replicas
need not agree on the set, and old entries replay as before. The same set serves the backlog's metrics, renumbering and a new leader's backfills.

The leader finds the metadata to archive by a hash for each table. Marks at each change would be cheaper, but a missed one would lose a retention in a restore.

## Creates

The 800 a second of the last release match its client: 256 creates in flight, each with four store round trips in a row. A new table's rows went to a shared object,
which its first export read and copied, and which a merge rewrote 30 to 120 s later. That merge was exported again. They now go to the table's directory, so a create is two PUTs, and
nothing follows it. Its profile is flat.

With 1,536 in flight, no thread was over a fifth busy: a create made 13 requests to the catalog in a row, and two of them shared a node's 32 permits for reads of old versions. The export of version 1 reads no file,
so it now takes no lease, and derives the state from the delta. That leaves five log records of seven.

| 25,000 creates on 8 idle cores, with the clients and the store | Creates a second | CPU of the leader, of a follower, of both cache nodes, µs |
|---|---|---|
| Before | 1,845 | 787, 148, 1,525 |
| After | 2,088 | 576, 116, 1,342 |

Each is one run, and includes about 3.5 s in which the client processes start.

Two whole runs of `benchmarks/many_tables.py` with that change, and 100,000 tables:

| Machine | Creates a second | Idle cores: cache nodes, leader | Restart with a warm disk, and with an empty one |
|---|---|---|---|
| 8 idle cores, with `--settling-s 10` | 3,422 | 0.078 and 0.068, 0.082 | 2.4 s and 2.8 CPU-s, 4.1 s |
| 24 cores at a load average of 100 to 180 | 955 | 0.051 and 0.052, 0.048 | 15.7 s and 2.2 CPU-s, 26.8 s |

A create takes 1.6 ms of the service's CPU time, in a flat profile. The next step would be to record the export with the commit, which needs a new apply rule.

## The catalog alone

`catalog_benchmark tables`: three voters, and tables of one fragment.

| Tables | Declared and committed a second | Peak GB of a voter | Log and snapshot | Idle cores: leader, follower | Restart of all voters |
|---|---|---|---|---|---|
| 100,000 | 5,800 | 0.62 to 0.80 | 0.11 GB | 0.08, 0.04 | |
| 1,000,000, two runs | 7,100 and 4,300 | 5.1 to 5.6 | 0.8 to 0.9 GB | 0.25 and 0.16, 0.06 | 22 s |
| The same, with the idle planner's window and the archive's turns | 8,700 | 5.0 to 5.6 | 0.8 to 0.9 GB | 0.13, 0.06 | 25 s |

In the last run a barrier passed 0.67 s after the leader's kill, and a create 0.01 s later. The earlier runs showed 0.00 s, because they started the clock only when the
killed process had exited. Raft's own timers take 0.03 cores of each. A table's 5 kB have no large part: about 2 kB are the record's own fields.

## `many-tables.toml`

One run of 60 s on an idle 32-core machine passed: a p99 of 8.3 ms, 0 degraded seconds for the shift and 1 for the node's loss, and 7,874 of 8,909 MB.
The first `get` of a closed table counts as a miss: 3.6% of the fetches, at a p99 of 12 ms. The service still takes 7.9 cores, 1.7 of them the leader's, in a flat profile
of wake-ups and requests. The narrower window of an idle planner and the archive's turns came after that run, and the columns above.

- Building a small table's index on the feed's thread, and loading its keys on the fetch's, would avoid two waits for a background thread. It was built and not kept:
  its only run was on a saturated machine, where 39% of the fetches failed, so no gain is known.
- That run reported 5,204 stale `latest` answers and one wrong conflict, all after one instant. The likely cause, read from the code and not reproduced, is the checker:
  a commit of 65 s held its watermark for longer than the 45 s of history that its model keeps, and it then requires a later version than was acknowledged.
- `bench history --tables 400 --writers 8 --readers 2 --config cache.max_idle_table_count=0` closes and opens tables all the time. Two seeds, with 47 faults, had no violation.

## Open

- The archiver and cleanup still walk all tables, every 10 and 30 s. A tick walks their ids.
- A node that starts gets the whole metadata as one message, and holds about 1 kB for each table of the cluster.
- The planner moves no table that is under about 1/10,000 of a node, so a new node gets such tables only as they are created.
- The export takes 8 store requests a second on each node, so it falls behind when thousands of tables change each minute.
