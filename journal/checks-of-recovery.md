# Independent test of recovery, upgrades, rotation and key prefixes

A model that wrote none of the code tested 6e066d99 as separate processes for an hour, on a 32-core VM at load averages of 25 to 120.
It then fixed its finds, so those fixes have had no independent test.

## Finds

Each repeated, and passed without its trigger.

| Case | Failure | Fix |
|---|---|---|
| `clock_jump_expires_live_rows` | **Lost rows.** Both clocks of a primary jumped, which fired the timer of the time to live before the next heartbeat corrected the node's estimate. Every row was deleted | The job takes the time of the last heartbeat's reply, and extrapolates nothing |
| `rollback_of_finalized_upgrade_hides_archive` | **Lost commits.** Voters returned with the disks and the release from before `upgrade finalize`. They took the archive of the later format for a damaged one, reused its versions and hid it from `restore`. The real stand-in release showed it too | Such an object counts as one without a stamp, so the voters exit |
| `registered_row_id_names_two_rows` | **A wrong delete.** Lance 0.38 and 10 reuse fragment ids, so the registered versions gave one stable row id to two rows. After a rollback, a delete by row id removed the other | The versions before the last reuse keep their addresses. The price: Lance refuses to restore them |
| `force_admit_through_restarted_cache_node` | After a restart of all nodes without a quorum, no cache node accepted a connection, so `force-admit` was impossible | A node that has not joined refuses connections for only 3 s |

`test_first_start_that_is_killed_at_any_step_can_be_repeated` also hung for good on ext4, because it polled the size of a directory.

Not fixed:

- A `_rowid` that is read from a version before such a reuse is an address. A delete of it without a base version removes the row that has that id now. With the base version it gets `Conflict`.
- A forced admission from a disk that precedes a finalization restores the later archive, but keeps the earlier cluster version. The previous release then
  starts, serves the heads, and fails reads of older versions.
- A restore by the next release creates its cluster at the next version, so it ends the time for a rollback.

## What found nothing

| Subject | Extent |
|---|---|
| Two clusters under the prefixes `team/a` and `team/a1` of one bucket. 27 kinds of native and Lance operations, a retention of 1 s, and a model of heads, tags, old versions and row ids | Seven runs, three of them after the fixes: 12,799 checks of a table, 688 kills during an operation, 150 restores, 105 forced admissions of a rolled-back disk, 63 rotations and 12 finalizations. One cluster stopped on a false alarm: an archive held 16 of 40 concurrent increments, a state that the model lacked |
| `upgrade finalize` under increments, with the leader killed, wiped or paused, or all voters killed. Then a rollback if it had not landed, and a restore, a restart or `--trust-disks` | 31 clusters, 18 of them finalized, and 31,275 increments. The previous release refuses to restore a finalized archive |
| Rotations between the preparation and the commit of 11 kinds of Lance operation, also with a new `file_name_secret` | 66 commits landed whole or not at all. The root key only gained a secondary value |
| Creates and overwrites with a transaction id, under kills of a cache node, the leader or all nodes | 736, of which 232 lost their reply. Every repeat succeeded, and every export was right after a restore |
| Four pylance, LanceDB or native creates of one name, also a declared or restored one | 120 races |
| Cleanup under a prefix, on the simulator, and on MinIO across a restore | 239 shared objects fell to 5 within 140 s, with a tag kept. The other prefix's objects and multipart upload stayed |
| A table a million versions ahead of an archive whose PUTs fail | It stopped at 1,000,000, also after a restart, and the restore gave 1,000,001 |
| A crash between a DELETE's intent and its answer | The deregistration was refused, also after a restore, until the intent was removed |
| Flipped, truncated, zeroed or missing archive objects | 430 restores: 392 refused, 38 whole |
| The same in a sole voter's log and snapshot | 555 starts: 546 exits, 9 whole, no panic. Checksums precede the CBOR decoder in both tests, so it saw no damaged bytes |
| Reads through old and new handles after a recovery, while the leader is paused | Six recoveries, and 356 versions sent by followers |
| Repeats of `increment`, `delete` and `add_null_columns`, by three keys and with other arguments | After each of nine events, from a failover to a restore |
| A restore that loses a conversion to stable row ids | Twice in a row, with no id reused |
| The cases of `recovery/`, with the fixes | 102 pass, 3 are skipped, and 2 fail as expected |
| `tests/test_releases.py`, with the fixes | 14 pass |

## The three checkers, 240 s each

| Program and seed | Writes | Reads | Faults | Unchanged | With the gap closed |
|---|---|---|---|---|---|
| `history_check.py`, 90361 | 23,959 | 42,890 | 18 | No violation | |
| `promise_check.py`, 90362 | 20,587 | 69,205 | 18 | **Fails**: 7 `3-gap`, 6,999,993 `inconclusive`, 6 `2-wrong-answer` | None, and 7 of 7 planted corruptions caught |
| `edit_check.py`, 90363 | 14,847 | 26,937 | 17 | **Fails**: 8 `gap`, 8 `inconclusive` | None, and 9 of 9 caught |

The last two predate [version gaps](version-gaps.md). Their copies check the same records, with 999,999 subtracted from the versions after the restore, and its
empty version taken for a compaction. The unchanged `promise_check.py` finds no write that explains that version.

## A node that warms again after its return

On 20591e92, three cache nodes held 150 small tables and one of 21 shards. One or two were paused or cut off for 6.5 to 20 s under writes, sometimes just before a second
pause, a failover or a kill. Five runs had 63 faults, 89,133 writes and 266,566 reads, with no wrong answer and no failed native request. Every node answered at the end.
The one run that sampled the placement saw each returning node warm, and then serve again. The load was light, so the runs say nothing of latency.

Four more runs each lost a paused node. Two recorded the status, SIGHUP, at the moment when the shell that had started them exited. A stopped `sleep` dies
the same way, so the fault is the harness's. That may also be how [an earlier paused node](checks-after-fixes.md#the-last-checks) ended.

## Not tried

Rotation and finalization under partitions; a finalization beside a change of voters; sharded tables across these recoveries; a jump of a sole voter's clocks
with a time to live; reused file names and the shared pylance handle beyond their cases; and a real `37f4610` binary, beyond its fixtures.
