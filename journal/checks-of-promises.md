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
| An old cache disk gives no wrong row | Z, P, E |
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

## The final code

Each program ran once on 0667cd94, two at a time on six cores of that VM, beside the other tests at load averages of up to 165. Each had three voters.

| Program and seed | Faults | Writes | Reads | Corruptions detected | Result |
|---|---|---|---|---|---|
| Z, 111, 300 s | 27 | 24,042 | 80,637 | 17 of 17 | **Failed**, by a fault of the check: one `client-crash`. No reply violated a promise |
| P, 112, 240 s | 20 | 26,114 | 71,891 | 7 of 7 | Passed |
| E, 113, 240 s | 17 | 19,834 | 33,534 | 9 of 9 | **Failed**, by an outdated assumption: four reports of one delete. With that corrected, the same record passes |
| H, 114, 240 s | 17 | 23,279 | 44,716 | 13 of 13 | Passed |

**Z.** One client's own search of the bucket kept meeting the errors that the simulator injects, and gave up after 90 s. So one of 12 purges had no search of the bucket, and one of
the two purging clients stopped halfway. The search should repeat a failed GET by itself, and does not yet. The run had 775 expired rows, 548 deletes by filter, 6,341 increments, 43 added
columns and 5,046 searches. Seven purges listed a node as down. Isolated nodes refused all 171 writes and `latest` reads. No fault of a zone or a leader stopped commits for over 0.8 s.
Its rolling restart kept one release: the only upgrade under this check is that of 83931a2d above.

**E.** It takes its table `addressed` for one without stable row ids, and forgets all row ids at a compaction. But Lance 15 creates that table, so it has them from version 1. Version 197 was an acknowledged delete
of the row ids 72 and 48, which reads of its base version show for the keys 27 and 19. It followed a compaction, so the model kept both rows, while Pennon had rightly deleted them. The other three reports follow from
that. The record was checked again with `has_stable_row_ids=True` for that table, which also compares its row ids, and had no violation. No other model has reviewed this, and E no longer covers a table without stable row ids.

The previous commit of the code, 52c5789b, had two runs, and those of E and H were stopped unfinished when 0667cd94 replaced it.

| Program and seed | Faults | Writes | Reads | Result |
|---|---|---|---|---|
| Z, 101, 300 s | 27 | 24,273 | 84,958 | **Failed**: one search timed out in a rolling restart, as above |
| P, 102, 240 s | 20 | 28,177 | 80,420 | Passed |

On 578133bc, a run of 60 s of each of P, E and H had passed. An earlier one of P died when its client library was replaced under it.

### The copies of P and E

H ran unchanged. P and E predate [version gaps](version-gaps.md), so their copies pass the result of `load_records` through this function:

```python
def close_gap(records):
    def renumber(version):
        return version - 999_999 if version and version > 1_000_000 else version

    listings = [getattr(record, "versions", record) for record in records]
    listings = [listing for listing in listings if isinstance(listing, list)]
    added_version = min(
        (info.version for listing in listings for info in listing if info.version > 1_000_000),
        default=None,
    )
    for listing in listings:
        listing[:] = [
            replace(
                info,
                version=renumber(info.version),
                operation="compaction" if info.version == added_version else info.operation,
            )
            for info in listing
        ]
    for read in (record for record in records if isinstance(record, Read)):
        for name in {"version", "answered_version"} & set(vars(read)):
            setattr(read, name, renumber(getattr(read, name)))
    return records
```

In P, `find_last_run` also counts a step of 1,000,000 as consecutive. Nothing else differs. A watchdog would have ended a run at 20 GB of memory, and none reached that.
