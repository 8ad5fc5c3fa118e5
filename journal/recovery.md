# One recovery path

**Problem.** A restore, a forced admission and a sole voter each guessed whose the newest archive object was, from
creation times, metadata versions, common table ids and chains of predecessors. Each fix of a guess
[broke another](bugs/sole-voter-with-truncated-log.md).

## The design

`incarnation.rs` has the only decision, and `recovery/procedure.rs` acts on it.

1. A recovery takes the first free `_pennon/incarnations/<number>` with a conditional PUT, and logs the number before
   its first import. It never adopts a number that it finds, because a lost log may have served under it.
2. Each archive object is stamped with its writer's cluster id and incarnation.
3. The archiver copies the state and then reserves the object's id in the log. It used to copy after the reservation.

A log is behind if the newest object is its cluster's, and the log lacks that object's incarnation, its reservation or
the claim of the bucket. After a forced admission the leader then restores that object. Otherwise it stops.

## Why it is safe

| Claim | Reason |
|---|---|
| A log with the reservation has all that the object holds | The reservation is a later entry |
| A rolled-back log cannot catch up with the object's id | It reserves only after the comparison has passed. A log index would not do: ticks raise it while the store is down |
| No two recoveries have one number | The PUT is conditional, and its contents are random. It precedes any use of the number, so it does not depend on an archive object |
| No table id is assigned twice | An import skips 2^20 ids for each incarnation since that of its object. [Versions and row ids](version-gaps.md) skip likewise |
| An interrupted recovery can be repeated | No commit lands until the result is archived. If the lost log got that far, the stamp shows it |
| A replaced cluster acknowledges nothing that the restore lacks | The ownership lease, which has not changed |

`--trust-disks` takes a number too, and keeps the tables. If that number does not follow the log's, an earlier recovery
is missing from the log, so it counts as a loss. That is also so, needlessly, if the leader changed between the PUT and
its log entry, or if the bucket has the numbers of an abandoned cluster.

Objects from before format 6 have no stamp. One counts as the cluster's own if it is newer than the cluster, unless a
restore has taken the bucket over and imported nothing.

## The sole voter

A crash and the loss of synced log records leave the same disk, and an unarchived commit leaves nothing in the bucket
if it is a delete. So one of three things must give.

| Option | Result |
|---|---|
| A recovery after each crash | Each crash leaves a gap in a catalog that has lost nothing, against promise 3, and uses one of 9,000 incarnations. Not built |
| A PUT of the log position before each acknowledgement | Exact, but adds 40 to 90 ms to each commit. Not built |
| Trust a log that reaches the archive | Chosen. A clean shutdown archives everything, which needs no seal. A crash **and** a loss of synced data can still reuse the numbers of the last `archive_interval_ms` |

After a restart, a sole voter's commits wait for one LIST of the archive, because nothing else shows a rollback. The
first claim of a bucket needs none any more (`failing_listing_stops_sole_voter`). A pointer to the newest object would
replace that LIST by a GET, at the cost of a conditional PUT for each archive object. It was not built.

## Size

| | Before | After |
|---|---|---|
| The decision and the procedures | 508 lines in three files, and 11 in `archive/catalog.rs` | 488 in `recovery/`, with a test of 21 |
| With the lease, the bucket's checks, the records and Raft's epoch | 1,304 | 1,316 |

So the code has not shrunk. The lease and the check for a copied bucket, 630 lines, decide other questions and stay.
`ownership.rs` and `archiver.rs` no longer import a file that imports them.

## Found on the way

- Three voters that were all rolled back hid the archive with their next object (`rolled_back_voters_hide_archive`).
  A comparison before each leader's first object still let it acknowledge reused versions until then (`rolled_back_voters_reuse_version`).
  Now no voter has an ownership lease until a leader has compared, and a borrowed lease passes that on. So only a restart of all voters waits for a LIST.
  If their first leader is cut off from the store, another voter reads the newest object's id and stamp for it. Commits used to wait 8 s for its hand-over, also after quick restarts in turn.
  Borrowing at a voter's start only narrows that: the one voter that knows the result can be killed before it tells another. A follower that compares its own state was rejected by reasoning, since the leader's log may be the old one.
- A 403 on that LIST was taken for a damaged archive, and passed the check (`refused_listing_hides_sole_voter_rollback`). Only a malformed object does now.
- After a takeover that the log did not record, a declaration made the cluster unrestorable
  (`declaration_blocks_repeated_restore`). The claim now reads the takeover from the owner marker.
- Seed 38 of the simulation's `failover` failed after the change: its workload had dropped the only table, so it sent no
  commit. It now keeps the last table.
