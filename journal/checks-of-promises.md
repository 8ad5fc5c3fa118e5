# The promises, checked under faults

A model that wrote none of the product's code listed what the brief and the manual promise, and wrote [a check](../tests/promises/check.py) that records what clients send and receive.

## The check

Six cache nodes and three or five voters run in three zones, with a proxy on every link. Native, REST and pylance clients use 66 tables: one with 800,000 rows in shards and key shards,
one with a vector index, one registered from plain Lance, one with a time to live, two that are purged, and 60 that are closed when idle.

| Faults | |
|---|---|
| Of a zone | SIGKILL with the current, an empty or an old disk; SIGTERM; a pause; a partition in both directions, in either one, and from clients or the store; a delay; the death of a second zone's cache nodes as the first returns |
| Others | A paused leader; the death of the leader and a primary; flapping links; store errors; SIGKILL of every node; a rolling restart or upgrade |
| At the end | The leader and every cache lose their disks, and an audit reads every table. Then all voters lose theirs, and it is repeated after `restore` |

A model replays the listed versions from the recorded writes, and compares every reply with it. Each run then corrupts its record in 17 ways, from one damaged
value to a fork, and fails unless the model reports each.

## The list

**Z** is that check. **P**, **E** and **H** are three earlier checkers by other models, which are not in the repository: of promises, of edits and of histories.

| Promise | Checked by |
|---|---|
| An acknowledged commit survives the loss of a minority of voters with their disks, of all caches, and of every process | Z, P, E, H |
| A voter with an old or empty disk catches up before it counts | Z, P, E, H |
| An old cache disk gives no wrong row | Z, P, E, H |
| A read sees exactly one version, in request order; `take`, `get` and a Lance scan agree | Z, P, E, H |
| Versions have no fork, and no gap but that of a recovery | Z, P, E, H |
| `latest` is linearizable on any node; a session never goes back | Z, P, E, H |
| Of conflicting writes one wins, the others get a retryable `Conflict` that names the winner, and other writes land | Z, P, E, H |
| A node without a majority refuses commits and `latest` | Z, P, E |
| A resumed leader commits nothing beside the new one | Z, P, E, H |
| A transaction id lands at most once and never after a rejection; a repeat on any node gets the first outcome | Z, P, E, H |
| An append of a live key is `DuplicateKey`; an update inserts nothing; an omitted column keeps its value | Z, P, E |
| Compaction changes no row and rejects no native write | Z, P, E, H |
| An upsert keeps a row's id, and a reinserted key gets a new one. A registered row's id is its address | Z |
| All of this holds while a zone fails, on a table in shards, and on closed tables | Z |
| An increment counts once | Z |
| A delete by filter removes every row that matched throughout, and none that has stopped matching | Z |
| A row expires, but not before its time, nor under an earlier setting | Z |
| `add_columns` is one version beside writers, and conflicts only with older base versions | Z |
| A search returns the nearest live rows of one version, with and without an index or a filter | Z, for `IVF_FLAT` with all partitions |
| After a purge, no deleted or overwritten text is in the bucket or on a node, a node that was down erases its own, and nothing else is lost | Z |
| No native request fails in a rolling restart | Z |
| Neighbouring releases run side by side, and can be finalized | Z, with `--next-binary` |
| `restore` recovers every archived version | Z, P, E, H |
| Lance clients' commits, exports, tags, leases and retention; backfills, drops and overwrites; names | P, E and H together |
| Commits resume within 2 s of a leader's failure | Z and P print the stalls, with no verdict |

These promises are not in any of the four records. The tests of [each subsystem](../tests/subsystems.toml) and the [benchmarks](../docs/performance.md) have them.

| Area | Promises |
|---|---|
| Speed and scale | The rates and latencies; no starvation of 200 writers; no flood of misses; prefetch; overload; the memory bounds and limits |
| Faults | Wrong clocks, power loss with torn writes, full or corrupt disks; forced admission; changes of voters; the fence of a running cluster; the rollback of an upgrade; data of earlier releases |
| Placement | Copies in different zones; a drain; readiness only when warm |
| Values | Exact types and conversions; every filter operator; the recall of an approximate search |
| Lance | The fence, deregistration, LanceDB, DuckDB and Polars, and old releases |
| Security | Keys, tenants, TLS, rotation and the audit log |

## Runs before the final code

All ran on a 32-core VM at load averages of 50 to 260. Each detected all of its corruptions, of which the first two runs had 16.

| Commit | Seed, voters | Faults | Writes | Reads | Result |
|---|---|---|---|---|---|
| 578133bc, without purges | 1, 3 | 3 | 2,778 | 10,454 | Passed |
| 578133bc, without purges | 2, 5 | 25 | 16,543 | 59,290 | **Failed**: one search timed out in a rolling restart. A paused node also died of SIGHUP when the tester's shell exited |
| `purge`, before its merge | 3, 3 | 19 | 16,878 | 59,529 | **Failed**: five texts remained on a disk, and one purge failed |
| The same, only SIGKILLs | 1, 3 | 9 | 4,539 | 16,030 | **Failed**: three texts remained, and one purge failed. Another had no indexer, by the tester's mistake |
| 5dd17b66 | 5, 5 | 16 | 13,344 | 45,585 | **Failed**: two purges failed, and two reads found retained versions given up |
| 83931a2d, only SIGKILLs and old disks | 1, 3 | 9 | 5,130 | 17,815 | Passed |
| 83931a2d, upgraded to the stand-in release and finalized | 6, 3 | 15 | 15,903 | 55,959 | **Failed**: one search timed out in a rolling restart |
| d3193ba5 | 8, 5 | 19 | 18,925 | 67,662 | Passed |

The failures of purges [are fixed](checks-of-fixes-and-purges.md). The searches are [a known issue](../docs/known-issues.md): after each restart, the large table's node reads
the filter's column again, on one thread at niceness 10. That took up to 14 s or outlasted the check's read timeout of 15 s, half the default. It was not measured on idle cores.
