# Independent checks after the fixes to 16d2364

Three checkers that share no code with the project record requests for 240 s under faults. They ran on a busy 32-core machine.

| Commit | Checker | Seeds | Result |
|---|---|---|---|
| 962cecb | Promises | 301, 302 | No violation |
| | Edits | 301, 302 | **20 and 5 missed conflicts**, from [a relaxed rule](bugs/snapshot-write-beside-schema-change.md) that is now reverted |
| | History | 301, 302 | **2 and 5** of the same kind. In 301, two reads of an export straight from the store also failed on its injected errors |
| c70eb7d | Promises | 311 to 313 | No violation in 82,820 writes and 239,301 reads |
| | Edits | 311 to 313 | No violation in 63,371 writes and 112,926 reads |
| | History | 311 to 313 | No violation in 71,417 writes and 126,517 reads |
| 938673f | Promises | 321 to 323 | No violation in 100,986 writes and 301,310 reads |
| | Edits | 321 to 323 | No violation in 77,865 writes and 130,987 reads |
| | History | 321 to 323 | No violation in 84,820 writes and 149,813 reads. One restart of all nodes took 66 s, [probably for its readiness](bugs/new-tables-delay-readiness.md) |
| 0392df5 | Promises | 341 to 343 | No violation in 62,736 writes and 178,117 reads |
| | Edits | 341 to 343 | No violation in 45,426 writes and 85,626 reads |
| | History | 341, 343 | No violation in 41,723 writes and 76,048 reads |
| | History | 342 | **Failed**, as described below |

In that run, the checker's listings lacked 94 versions, and it reported 2,595 violations, among them 46 lost commits. The printed
examples are all in the 130 tables that one thread lists in turn, and their missing versions are from the first seconds. The checker
takes an unlisted version for an empty one, and versions expire after 50 s. So they probably expired before they were listed: the run began
beside a build and 20 test workers, with five faults in its first minute. Two 90 s runs of the seed on a less busy machine had no violation,
and removing 6 s of versions from one's listings gave seven of the same eight kinds of report. The failed run's record was not kept.

The seed then **failed again** on 504b1b1, at a load average of up to 150, with six violations that follow from two unlisted versions.
That record shows the cause. The checker did not list those two tables for 66 and 67 s, and each version's retention had ended 5 and 8 s
before the next listing. The write that it called lost was acknowledged with one of those versions, and the four keys that it deleted are the
four that later reads lacked. So that run lost nothing, and the check needs a machine that is not overloaded.

Runs with seed 331 on fd0cc67 were interrupted, and their results are unknown.

| Commit | Other checks | Result |
|---|---|---|
| afeb469 | The simulation: 10,000 seeds of `random`, 500 of each `lifecycle` scenario, 100 of each other | Pass |
| 962cecb | 71 programs of faults that were fixed before 16d2364, and the 21-minute one of a reused file name | Pass |
| 0483164 | 193 programs of the bugs of 16d2364, unchanged | 187 pass. `dollar_name_drops_other_table`, `add_null_column_beside_writers`, `failed_create` and `lancedb_upsert_on_keyed_table` are known issues. The fixes make the set-ups of `direct_restore_is_not_reported_as_fork` and `unknown_entry_version_aborts_voter` invalid, and their replacements pass |
| 0483164 | Five timed programs of the cache's promises, the demo, and the README's example from an installed wheel | Pass |
| 938673f | 10,000 seeds of `random`, and the demo | Pass |
| 938673f | The 71 programs of earlier faults | 70 pass. `key_index_thrash` showed [a regression](bugs/lock-hashes-refuse-bulk-write.md) |
| 21869d2 | 10,000 seeds of `random`, and 20 or more of each other scenario | Pass |
| 0392df5 | The 71 programs of earlier faults | Pass |
| 03fb8ad | A model's own record: 75,000 commits, 309,000 reads and 654 table restores under 294 faults | No lost data or wrong row. It found seven other bugs |
| 03fb8ad | 3,532 operations with 47 restores, 12 forced admissions and two upgrades | No mismatch. Directed tests found three bugs |
| 03fb8ad | 1,262 random tables of pylance and about 5,400 native ones, in file formats 2.0 to 2.2 | Four tables lost rows to one bug of packed structs |

The set-up of the case `shard_miss_refuses_hits` failed once, when the planner had not given its node one of two shards. It now
waits for that placement, or starts another cluster, before it measures anything. Its check is unchanged.

## After the changes to elections and eviction

| Commit | Check | Result |
|---|---|---|
| 434dc0f | The independent cases of integrity, safety, memory and the cache | 74 of 76 pass. `noisy_tenant` and `bulk_load_evicts_tenant` missed their p99 at a load average of 75 |
| c357c39 | The simulation's `leader-transfer`, `leader-relay` and `failover`, 300 seeds each, and `link-partitions`, 700 | All pass |
| c357c39 | `random`, 10,000 seeds | **Two fail** |
| 7b5db64 with both fixes below | `random`, the same 10,000 seeds; the four scenarios above, as many seeds; 100 of each other scenario | All pass |

Both failures were bugs of the system, and both were reproduced on real processes. A narrower variant of each is still open.

- Seed 5161: [a step of the wall clock let a monotonic jump move catalog time](bugs/wall-clock-step-confirms-monotonic-jump.md).
- Seed 5457: [after a restart of all voters, they waited for a removed one](bugs/restart-waits-for-removed-candidate.md).

## The last checks

535b5e0 has the last change to the code. The 32-core machine was busy unless a row says otherwise.

| Commit | Check | Result |
|---|---|---|
| 232be73 | Promises, edits and history, seeds 351 to 353 | No violation |
| | The 265 independent cases other than the cache's | 259 pass. Beside the five below, `versions_listing_slow` took 22 s of its 15 s |
| | The demo on a fresh clone, and the README's example from a wheel | Pass |
| | A model's own records, ten runs | Seven pass. One had false alarms of its new checker, and one an inexact top-k, as on plain Lance. In one, **a cache node ended** |
| 535b5e0 | Promises, seeds 361 to 363 | No violation in 87,471 writes and 264,509 reads |
| | Edits, the same seeds | No violation in 67,615 writes and 110,154 reads |
| | History, 361 and 363 | No violation in 45,221 writes and 82,469 reads |
| | History, 362 | **Failed**: it reported one lost commit, by an error of the checker |
| | The same 265 cases | 260 pass. `dollar_name_drops_other_table`, `failed_create` and `lancedb_upsert_on_keyed_table` are known issues, and two set-ups are invalid, as on 0483164 |
| | The five cases of the cache, on an idle machine | Pass |
| | [The overloaded `narrow-rows.toml`](bugs/overloaded-shard-causes-loads.md), idle, without LTO, with 1.7 cores stolen | **Fails**: 2,207 of 3,998 fetches a second. Every commit lands, at a p99 of 12 s, which is not traced |
| | The simulation: 10,000 seeds of `random`, and 100 to 700 of each other scenario | Pass |
| | An upgrade from 16d2364 by the changelog's steps, on MinIO: 10 tables, 474 versions, 19 tags, API keys and warm disks | Nothing is lost |
| | Another model's records: four runs with 125,095 events under 194 kills, pauses, partitions and restarts, and three smaller ones | No violation. They do not check the promises on values, security, memory or timing |

**Seed 362 lost nothing.** A pylance upsert read version 72, with columns `y` and `x`. Version 78 dropped `x`, and 79 renamed `y` to `x`. The recorded read of
version 81 has all three upserted rows, with the value that was written for `y` in the renamed column. The checker renames the written values without removing
those of a dropped column, so it expects the old `x`. The checker is unchanged, and the seed was not run again.

**The cache node** ended 0.65 s into its SIGSTOP, with no log line and no message of the kernel. Its exit status was not recorded. A stopped process ends only by SIGKILL, so
another test on the machine probably sent that to a reused process id. The sender is unknown. That seed, and 91 further pauses and partitions, passed on 535b5e0.

## After the fixes to 37f4610

A model that wrote none of the fixes read them, and tested 1a14dcab on real processes for about 20 minutes, at load averages of 100 to 300.
Each find repeated, and passed without its trigger.

| Case | Failure | On 37f4610 |
|---|---|---|
| `commit_across_version_gap_exhausts_client` | A pylance commit whose read version precedes a gap collects all 10^12 missing numbers. One client reached 33 GB | Passes |
| `lost_first_versions_are_reused` | A table with no archived version reuses its numbers after a restore, and takes an index of the lost rows | Passes |
| `fileless_edit_of_lost_first_version_lands` | In such a table, the deletion of a whole fragment or the drop of a column lands from a lost version. File times cannot refuse them | Fails |
| `unconfirmed_clock_gain_hides_backfill` | A write is dated by a leader's unconfirmed time, so it misses a backfill under the next leader | Passes |
| `refused_listing_hides_sole_voter_rollback` | A 403 for the archive's listing counts as a verified log, whose next object hides an archived table | Fails |
| `held_delete_outlives_repeated_deregistration` | A repeat on another node does not wait for a held DELETE, which removes a later tag. One run showed the same for the purge after a drop | Not run |

These found nothing:

| Check | Extent |
|---|---|
| Random native and Lance edits, indexes, rollbacks, tags, renames, undrops and deregistrations of three tables. A model checks the head and one older version through the shared session, a new session, `take` and `get` | Two runs of 70 s, with 13 restores and forced admissions that lose commits. No pylance commit crossed a gap |
| A table of 35 to 110 shards, with stable row ids and with addresses, under kills and pauses of cache nodes, before and after a restore | Four runs of 30 to 35 s: 5,370 writes and 11,130 reads |
| Six threads increment counters through `to_lance()` of one connection, beside native writes and compactions. Six tables take one name in turn | 25 s, 345 increments |
| An overwrite races a drop, a rename or another overwrite, and is repeated on another node. Keys and rows were checked, retentions were not | 144 races |
| Four pylance or LanceDB writers create one table. LanceDB overwrites, and rolls back across a gap | Ten races |
| A compaction, a repack, an upsert, a backfill, an index segment and a `table.commit` that were prepared on a lost version | All refused |
| 37f4610 edits three tables and restores its catalog. An upgrade follows, by SIGKILL or by a restore, and then a forced admission | Two runs, each with 95 versions read back |
| Native and pylance appends of 20 MB, while the store corrupts uploads and answers completions with 409 | 20 appends. Seven of pylance's fail and leave no row, and the others are whole |

Not tried: deleted file names, size refusals, reused names after an upgrade, old pylance, forks and expiring credentials with the shared
session, and the three checkers. One lead remains:
a table that is registered again skips a step for every earlier incarnation, so its versions can pass 2^53 long before 9,000 recoveries.

The same model compared the changed tests with their earlier forms. Five no longer check something, and the others are as strict.

| Test | What it no longer checks |
|---|---|
| `refusal_of_read_key_is_scoped_to_it` | That no attempt with a transaction id lands after a 403. The promise is narrower |
| `authenticated_delete_removes_tag` | A DELETE that is held for longer than a call waits. The last case above covers that |
| `each_generation_of_names_is_cached_under_another_epoch` | That a forgotten name can be committed and gets another epoch. `reused_generated_name_reads_old_file` no longer reaches that either |
| `release_fixture.describe_version` | That a pinned `take` without `table_id` is answered after an upgrade. It is now refused by design |
| `support/restore_with_keys.py` | Whether a gap exists: it compares the version modulo 10^12. `recovery_skips_lost_versions` checks that for a restore |
