# Reviews of changed tests

A model that did not write these changes reviewed them. The runs were on a busy 32-core machine.

| Change | Verdict | Now |
|---|---|---|
| 5378dce: every 20th row | Weaker | Every row is read again |
| 6127ae6: two nodes instead of three | Weaker, and it hid a bug | Restored, and the planner is fixed |
| 9092fcd: no leak assertion | Weaker | The exact set of remaining objects |
| 276bf63: disk reads | Weaker: the new assertion could not fail | A part must be on the disk only |
| 276bf63: the bench's verdict | Justified, with one gap | The test applies the threshold itself |
| ecde6e9: a retry of `add_columns` | Weaker, and it hid a bug | The bug is open, with an expected failure |
| 6490a60, 223ffb5: foreign directories | Weaker, and they hid a bug | No exemption, and recovery is fixed |
| d40a31d: 1,100 stalled misses | Weaker | 1,000 |

## 5378dce

`test_rows_that_only_the_primary_loaded_reach_the_second_copy` compared 2,000 of 40,000 rows, and lost its large
fetch. The original, run unchanged, times out after 90 s, and there the test is wrong: a fetch of 128 rows or
more is cached as a scan, as documented, and live bytes exclude scans. Both nodes had written 40.5 MB or more
and had 0 live bytes. The second node had also warmed 0 bytes and read nothing from the store, which fits a
hedged fetch that loaded the rows from the primary.

The test now has three variants: the sparse fetches, every row in small fetches with the original assertions,
and the original single fetch with written bytes as its metric. Each then stops the primary, reads every row,
and requires that the second copy loaded nothing from the store for that. All passed 6 of 6 runs.

## 6127ae6

On two nodes every table is on both, so the test no longer covered a node that holds only some tables, or any
move. The three-node variant, with its original bound, failed 5 of 12 runs, because the planner
[moved new tables back and forth](bugs/new-tables-repeat-a-node-pair.md). After the fix it passed 60 of 60. The
two-node variant stays too, since its bound of 0 bytes is stricter.

## 9092fcd

`test_failed_deregistration_is_fenced_cleaned_up_and_not_trusted` had required that two objects remain in
`data/` and `_versions/`. The commit rightly keeps the tagged version's manifest and file too, but the test then
only waited for one manifest's deletion, so a leaked data file would have passed. It now requires exactly the
four keys of the last export and of the tagged version.

## 276bf63

`split_extents_are_read_back_from_the_disk` replaced `disk_read_count > 0` with a bound on `memory_live_bytes`.
The test loads its rows as a scan, so that value was 0 in 6 of 6 runs, with 26 to 28 MB in use. The original is
wrong too: parts are read as whole extents, which the count excludes, and it was 0 in the same runs, after 15
evictions. The test now requires that a part's lookup is `OnDisk` before it reads all rows with no store read.

`missed_limit_and_unknown_key_fail_the_command` accepts `DISTURBED` in place of `FAIL`. That is the documented
verdict when the hypervisor takes over half a core, so the original depended on its host. But the test trusted
the report's own `is_disturbed`. It now compares the measured `stolen_cores` with 0.5.

The commit's change to `staging.rs` adds a wait for the committed clock and removes no assertion.

## ecde6e9

The retry hid that [a null column conflicts with every row write](bugs/null-column-beside-writers.md). A fix
passed the test without the retry, but lost values and is reverted. So the retry stays, and the test checks only
that the writers keep working. The case `add_null_column_beside_writers` makes single calls, as an expected failure.

## 6490a60 and 223ffb5

The checker accepted a voter on a foreign directory after any corruption, if the directory had no snapshot. The
stated reason, that corruption can destroy every record of the cluster id, does not hold: the marker survives,
and [recovery did not read it](bugs/foreign-directory-without-log.md). Both commits are reverted. The 300 seeds
of `random` pass even without the fix, so a new Raft test shows the bug: it failed with "node 1 is admitted".

## d40a31d

750a646 had raised the limit on misses by a quarter, to 1,024 of the test's fetches, and the test was raised to
match. 5ee49d2 restored the limit of 819 but left the test, which would have passed that regression again. With
1,000 fetches it passed 6 of 6 runs.

## Later changes

| Change | Reviewed by | Verdict |
|---|---|---|
| 95e7979: `test_timed_out_writes_leave_the_queue_but_a_started_update_lands` | a model | As strict. The old latency equalled the store's timeout of 5 s, and the assertions are the same |
| fd09374: `test_direct_tag_or_branch_is_a_fork_that_stops_cleanup` | a model | It follows a documented cost: the cleanup guard breaks `branches.delete`, which the manual of 16d2364 advised. The test now requires that error, and that the branch's file stays. Lance refuses to branch from a fenced manifest, so no unguarded variant was added |
| fd09374: `test_drop_keeps_the_objects_of_a_registered_export` | a model | Weaker: any second object passed as the guard. It now requires the guard's exact key |
| fd09374: `test_names.py`, `test_releases.py` | a model | Stricter |
| d7a0283: `only_sustained_delay_limits_the_queue` | a model | It follows a [documented change](bugs/overloaded-shard-causes-loads.md) from 100 to 400 ms, which no promise forbids, and checks both sides of the new duration |
| 24cc476: `time_goes_on_after_every_clock_was_ahead` | a model | As strict, and it hides no bug. An id that predates a step of catalog time by over 120 s gets `OutcomeUnknown`. A client learns the time from each heartbeat, every 150 ms, and from each new session |
| d1b3a4b: `id_that_is_ahead_of_the_clock_does_not_land_again_after_a_restore` | a model | A new variant, but the original one became weaker: its last id came from catalog time, so a restore that stepped the time instead of waiting would pass. Fixed: with no clock offset, that id comes from the wall clock again |
| d1b3a4b: the undrop tests, and `disguise_repeat` in the simulation | a model | Additions, and a pattern for a new field. The undrop case's body is unchanged |
| 6265825: `call_to_a_silent_peer_does_not_wait_for_its_timeout` | a model | Stricter: one more step |
| 0e959aa: `extents_of_any_size_are_returned_whole_and_by_record` | a model | Stricter: it checks `peek_records` too |
| eeeaa35: `fetched_extent_outlasts_one_that_only_a_key_run_has_read` | a model | Stricter: both orders of insertion, and the run must come from cached rows |
| `tests/cases`, from e1ae4e1 to 962cecb | a model | Eight cases lost only their `expected-failure` line, and one was reformatted. None was removed |
| 0745897: `test_table_ids.py` | a model | As strict. A rebased commit now follows its table through a rename, and the test requires that the name's new table is unchanged |
| d7e6f4d: the scan variant of `test_rows_that_only_the_primary_loaded_reach_the_second_copy` | a model | Justified. It omits `warmed_bytes > 0`, which the other variants keep, and requires that the second copy serves every row without a load |
| 1e76805: `split_extents_are_read_back_from_the_disk` | a model | As strict: a part is on the disk only, and every row is then read with no store read |
| a75b48a: `test_errors_name_the_party_at_fault` | a model | As strict. Only the set-up changed, since a registration refuses a head that lacks a file |
| a267e48: the case `failed_warming_counts_as_warm` | a model | As strict. It still fails on the previous release, which read 31 MB of 31 MB |
| a720c6b: the simulation's cleanup checker | a model | Stricter. Any clock jump had exempted retention and leases. Now only a quorum of fast clocks exempts retention, and only two wrong clocks exempt leases |
| 5daebf8: the removed case `direct_restore_is_not_reported_as_fork` | a model | Justified. It no longer reached the restore, and `direct_restore_of_registered_version_is_discarded` does |
| 9a52cde: `test_partly_read_arrow_stream_is_written_whole_or_refused` | a model | As strict on lost rows. The refusal of a stream that restarts is deliberate |
| 9a52cde: `test_asyncio_reads_a_reader_on_one_other_thread` | a model | Weaker: a reader from `sqlite3` now fails. That is a known issue with a strict expected failure, and the price of removing a deadlock |
| 591c5fb: the case `shard_miss_refuses_hits` | a model | As strict. Only the set-up is repeated |
| cd9fcd0: `test_snapshot_update_conflicts_with_every_schema_change` | a model | It had lost three variants, which are restored |
| a4807a9: the case `store_partition_of_primary_refuses_reads` | a model | Weaker: it passed with no answer at all. It requires a majority of answers again |
| The replacement of the case `unknown_entry_version_aborts_voter` | a model | As strict |
| ebfc827: the cases of old Lance releases, and the fork test of a declared table | a model | As strict. Half of `old_lance_edit_refused_without_gap` became an expected failure of its own. The new `shared_old_lance_handle_reverts_edit` would also pass if every edit were refused |
| 70a092d: the simulation's leak check | a model | Weaker: it accepted every guard and tag backup under a kept table. It now accepts only a guard with that table's id or an earlier one, as after a restore. A second review found that this accepted the guard of an earlier table at the location, which it no longer does. It does not check that the table needs a guard: the simulation's exports have no fence, so any table may |
| 70a092d: the two cases of failed deregistrations | a model | One is stricter, and one as strict |
| 9639538 | a model | Stricter |
| 725cada, 43637f5 | a model | At least as strict |
| e69c5f1 to 632bd02 | a model | None is weaker, though the test of a declared table's fence now pauses the cache node |
| 636115b: `restore_recovers_the_archived_versions_under_new_ids_and_keeps_lost_files` | a model | As strict. It bounds the skipped fragment ids, and compares the rest of the head |
| 636115b: the `lifecycle` simulation | a model | Weaker: it accepted any next fragment id after a restore, and after every undrop. It now requires the documented skip for each restore, and none otherwise |
| ea15256: the simulation's leak check; a51322e: `block_decodes_in_chunks_of_any_size` | a model | Stricter |
| 111097f, 31cd647, eaa6d1a, 5ffe269, bdc876a, af7fec1 | a model | Additions only, and one new argument in the arbiter's tests |
| 985c1a2: the cases `force_admit_leaves_stale_cache_node` and `lance_handle_outlives_forced_admission` | a model | Unchanged but weaker: their tables got new ids, so no node exited and no handle depended on the recovery epoch. Both now lose a commit of a table that keeps its id, and the first requires the exits |
| e01c78a: `renumbering_confuses_old_lance_session` | a model | No longer an expected failure. Its assertion is weaker, as a refusal now passes: that refusal is the fix, and no manual promised Lance 10 there |
| c54da7a to e01c78a: other changed cases, and two expiry tests with a cluster of their own | a model | As strict or stricter |
| 15096a9: `restore_leaves_deregistered_table_fenced` | its author | A stale byte pattern had disabled the trigger, which the case now asserts |
| e0a68fe to 1145dce | a model | As strict or stricter. By reading, `reused_generated_name_reads_old_file` no longer reaches the catalog's check of epochs, as the node refuses first |
| 5bb6b78: `write_passes_update_short_of_memory` | a model | Weaker: a heavier load, but the bulk results go unchecked. The earlier version is back as `write_passes_native_bulk_updates`. It passed 3 of 3 runs, and is marked as a race while the bug is open |
| 21869d2, 09414c2, c084405, dab9385 | a model | As strict |
| 5145168: `force_admit_refuses_versions_by_name` | a model | Weaker: it passes `--trust-disks`. Without that flag such requests are refused again, which is the cost of the safe default |
| 5145168: other cases, and ddc8e6c | a model | As strict or stricter. `lance_handle_outlives_forced_admission` uses a rolled-back disk in place of an emptied one |
| ffa1349: `dictionary_of_many_entries_exceeds_node` | a model | No longer an expected failure. It accepts a refusal at 128 MiB, which is weaker, and requires the value at 1 GiB |
| 5613db5: `key_larger_than_node`, `row_larger_than_node` | two models | Weaker: the first, and two takes of the second, became expected failures when a refusal that hit valid rows was undone. They pass since 950b308 |
| 13a5406, 17824d0: four cases and the simulation's `link-partitions` | a model | Stricter. `indirect_transfer_exceeds_bound` takes 1.4 s of its 2 s |
| 95e4a1f: `routing/main.rs` | two models | Weaker: a first `PermissionDenied` with the caller's id was no longer definite. 0b72d8d restored that |
| a10e85c, 28c8c94, 63aea0d, 950b308, a56d86f | two models | As strict or stricter |
| c446992 | a model | Weaker: it undid a fix, so `index_plan_answers_wrongly_after_restore` is an expected failure again, and that fix's case for other index types is gone. `index_merge_refused_after_restore` is back, and passes |
| 17ad5e4, 20285c4 | a model | As strict as at 504b1b1. `primary_without_store_stalls_export` is an expected failure again, as its fix was undone |
| efab358: two cases of early refusals | a model | Weaker: a refusal with the caller's id was no longer definite, which that model reported as a regression |
| 0b72d8d: those cases | its author | Restored, except one assertion that became the expected failure `rest_write_lands_after_413`. `rest_write_lands_after_403` is one too |
| fc2ca0b; 434dc0f: `record_takes_one_read_with_io_uring_and_with_pread` | a model | As strict. That test failed once on a busy machine with one extent still in RAM, so its set-up now empties RAM |
| 0b72d8d, again | a model | Weaker in those two expected failures, and otherwise as strict or stricter |
| 7b5db64 to 18ffe13 | three models | None is weaker |
| de5b445: `slow_overwrite_loses_retention_and_key` | a model | Weaker: its race is the expected failure `simultaneous_overwrite_drops_key`, as the lock that fixed it caused an outage |
| 37f4610 to 1a14dcab | a model | Five are weaker: see [the checks](checks-after-fixes.md) |
| 1a14dcab: `released_client_reads_and_must_upgrade_to_write`, and the unit tests of old layouts in `pennon-core` | its author | Removed, since earlier clients are refused and the layouts have moved. The release fixtures cover the layouts, and a test the refusal |
| `restore_repeats_name_epoch`, the plan assertion of `test_indexer.py`, and `removed-voter-reads` | a model | The first two are [weaker](checks-of-failover.md#reviews-of-changed-tests), and the third is as strict |
| `commit_across_version_gap_exhausts_client`, `rounds_wait_only_for_the_interval_and_count_concurrent_callers` | their authors | Rewritten, and not reviewed by another model |
| 3ec456d5 to 553c9389 | a model | See the next section |
| d583c9af: the benchmark's checker | a model | As strict. It keeps its history longer, and no rule has changed |

## 3ec456d5 to 553c9389

A model that wrote none of these changes reviewed them by reading. No mutation was run.

| Test | Verdict |
|---|---|
| `conditional_delete_spares_contents_that_replaced_those_it_read` | Weaker: each attempt reads the object again, so it passes without `If-Match`. `test_late_delete_is_conditional_on_the_contents_that_were_read` now requires the store's 412 |
| `repack_plan_of_lost_first_versions_lands` | Weaker: both tables now survive with a gap, so no test reached the refusal of `may_repeat_versions`. A third table now requires it. That of a read-only registration has no test |
| `leader_limits_busy_nodes_and_does_not_space_light_load` | Weaker, as the new limit on the interval requires. 100 busy nodes may send 75,000 barriers a second, not 18,000. Two of its three loads were replaced |
| `thread_refuses_only_after_several_long_passes_and_until_its_pass_ends`, `backlog_that_drains_after_a_stall_is_no_congestion` | Weaker, as the new rule requires. A long pass must also use CPU time, and congestion ends after 210 short passes, not 3. The stalls are stricter |
| `test_old_versions_and_a_restart_rebuild_no_keys` | Weaker, as the residency of small fragments requires: a restart may load 11 keys, not 0 |
| `scattered_edit_of_a_run_takes_one_cache_line_and_its_location` | Weaker, as the new layout requires: 80 bytes, not 64. A new test bounds many edits |
| `lookup_reads_few_records_however_many_runs_the_table_has`, `keys_that_were_written_together_are_found_without_the_directories` | The same limits, for 60 runs instead of 64. Both counts are just after a merge. The first no longer looks up the first absent key |
| `recovery_passes_the_numbers_of_lost_recoveries` | Narrower: one lost recovery with commits, not a chain of three, which the archive's bound now excludes |
| `fileless_commit_across_expired_gap_exhausts_client` | Narrower: it passes because the gap is 10^6. An archive of format 5 still gets 10^12, and no case has that bug |
| `lost_first_versions_are_reused` | Narrower: the registration survives, so it is not repeated. The expected rows are the same |
| `held_delete_outlives_repeated_deregistration` | Now required to pass. Its repeat has a timeout of 200 s, not 120 |
| The simulation's `read_latest` | Narrower: it passes the table's barrier, as a fetch does. Writes use the whole barrier, whose wait for deltas only the catalog's tests check |
| The transport's tests | Narrower: they serve on executors. Of `serve`, which the catalog uses, they keep only the test of moves |
| `pause_grows_with_the_busy_share_and_is_bounded`; mypy on `python/benchmarks` | Deleted with their subjects. `copy_pacer.rs` has two tests. mypy does not check `benchmarks/python_client.py` |
| `zone-faults` (new) | Weaker than its first version, which 2 of 30 seeds failed. A fault now waits up to 5 s for the previous zone's voters to catch up, so the bound of 2 s is not checked before that |
| `concurrent_copies_bring_every_cached_extent_although_their_estimates_are_too_low` (new) | Weaker than its first version, which failed once at a load average of 90. It repeats a copy after a missed ping for up to 60 s, and compares the same extents |
| `restore_repeats_name_epoch`, `fileless_edit_of_lost_first_version_lands`, `recovery_skips_lost_versions`, `test_indexer.py`, and seven cases that only lost their expected failure | Stricter |
| `restarted_voter_waits_for_a_missing_peer_until_the_operator_overrides`, `call_to_a_silent_peer_does_not_wait_for_its_timeout`, `placed_shards_include_those_being_warmed`, `test_sentence_example_finds_relevant_sentences`, the error `update` of `test_rest.py`, `released.json`, the benchmarks' checks, and all other edits | As strict |

`new_tables_delay_readiness` failed in its set-up, since its one large table is split. The reviewer gave it seven tables that are too
small for a split, of which three overfill a node. A disk tier keeps the capacity constant, since that of RAM dipped and had them split.
The case now also requires that the planner moves new tables to the restarted node. That failed while the node kept its disk, so it restarts empty, as before.
It then failed in 1 of 5 runs, probably because pages of dropped copies lowered the other nodes' capacities, so all caches are emptied after the load.
| 39b8157d: `new_tables_delay_readiness` | another model | As strict. Its table is now sharded, so three smaller ones overfill the node, and it also requires that new tables were moved |
| `test_build_keeps_its_coverage_across_compactions` | another model | As strict. It failed once because the indexer had added the 40 later rows before it was stopped, so it now checks the version of the first build |

## Since 1e19ebe2

A model that wrote none of these changes read every changed test function, case, workload and benchmark. No test or case was removed.

| Change | Verdict | Now |
|---|---|---|
| `keep_row_addresses` in ten cases, `test_rest.py`, `test_inserted_rows.py` and `test_stale_lance_handles.py` | As strict: each keeps its original table. See below for the default | |
| The same in `test_key_index.py` and `test_index_is_scanned_with_its_metric` | As strict, but neither ran on a converted table | Each has that variant too |
| The variant `row addresses` of `test_register.py`, and the case `truncated_listing_loses_delete` | Unchanged but weaker: their tables were converted, so row addresses went untested | Both opt out, and the first keeps the converted variant |
| `test_updates_that_wait_for_one_key_hold_little_memory` | As strict for updates that wait, which now need over 256 rows. Nothing bounded those of one row | A new test gives them the same 1 MiB. 40 reserved 7,880 bytes |
| `test_row_counts_of_an_old_lance_release_*` | As strict. The refusal is gone, and the true count is required at the tag and the head | |
| `test_restarts.py` | Weaker: the node was removed, so none returned after it was lost | A variant on three nodes waits for the loss itself |
| `unreachable_node_is_replaced_only_once_*` | It follows a documented change, and the zones' test has the old assertion. But "found no room" was not checked | Both survivors must be over 90% full |
| `fill_is_not_overwritten_by_a_changed_copy_of_an_earlier_read` | Stricter: the same interleaving and result, and the fill may not wait | |
| The layout `sharded` of `test_search_model.py` (new) | Weaker than its first version, which failed three times: its rows and writes are bounded, so the table fits the cache. Every answer is still compared, and `one_shard` is no easier | The timeout is a known issue. No test searches a table that exceeds the cluster's cache |
| `test_sharded_table_gives_the_right_answer_*` | Stricter in memory and concurrency. Its read timeout is 120 s, not 30, also for the earlier searches | |
| `test_disk_hits.py`, `one_pass_merges_both_tiers_*` | As strict. Their sizes and gaps follow the new limits | |
| `failed_create`, `stock_rebuild_conflicts_with_indexer`, `test_stock_writers.py`, the index's simulation | Stricter. The rebuild of a vector index is a new expected failure | |
| `released.json` | Three messages of the unreleased format 6 changed, and no stored type lost a member | |
| `pennon-dev` frees a lost node's blocks in steps | Easier: the survivors' disk no longer stalls. The files still vanish at once, and no workload prescribes that stall. Runs before and after it do not compare the service alone | |
| `vector_search.py` | Easier: 16 kB a row, not 9, so the table is not sharded, and the sharded one misses 10 ms. It also waits for the index to load. Its saturating searches are heavier | The manual gives the memory, and both results |
| `large_table.py` | Stricter, with limits. Its appends have 1 million rows, not 4, and its default keys are now sequences, so only `--scattered-keys` measures the key index | |
| `catalog_benchmark` | Easier: a table's barrier, as a fetch passes, and a precise timer. Earlier figures do not compare | |
| The bench's model and `bench history` | As strict, and stricter: three zones and five more faults. Each other fault of the catalog is rarer in a run of the same length | |
| `workloads/` | Every sample is unchanged, and three are added. `metadata_bytes` is new, and defaults to the former 128 | |
| f2bfdef1: `test_first_start_that_is_killed_at_any_step_can_be_repeated` (new) | Its third step watched the size of a directory, and could hang. It now watches archive objects, but after 30 s with no progress any step kills anyway, so a lost trigger would pass | |
| The other Rust tests, and the store simulator | As strict: new arguments, or added assertions | |

The ten cases also ran once without `keep_row_addresses`. Five passed, among them the two in which rows were revived. The other five showed no wrong answer, but reached no verdict on their bug:
a compaction replaced the fragments of three, one of which then got a retryable conflict, and the two cases of reused file names could not commit their prepared fragments.

## The liveness check of `link-partitions`

Seed 515 failed at 9b52a25b. The only voters that reached the cache nodes lacked the store, and the leader refused version 2 of a new table until an archive.
That refusal is the rule that keeps a recovery from reusing a version number, and it is older than the change of timing that made this seed reach it. The check
now accepts that one error, and only if no serving voter can archive. **That is weaker**, and the outage has a row in the known issues. Its author has not shown that a
new leader could tell whether the inherited archive lists the table as only declared.

A model that did not write the change read it, and did not run the seed. The exemption is narrow, the refusal is documented, and no check of safety changes. It is **not as strict**:
it also accepts the refusal when the leader has not changed and no archive lists the declaration. That was [a real bug](version-gaps.md#tables-without-the-gap), which this check found in seeds 497, 513
and 521, and would now miss. A strict form would also require that the table is older than the leader, or was in one of its copies with no version.

`clients_doc_example_fails` gained the two columns that the manual's example now uses.

The check now has that strict form. A table may wait only if no serving voter can archive, and its declaration was sent before the leader's election, or an archive object was reserved
between that and its first version. Only two errors of its transactions are accepted: the refusal, and the expiry of an id that waited. Seeds 440 to 639 pass. A form without the second condition
failed seed 553, whose first leader lost the store during such an archive. The old bug was not planted again.

## A voter's restart before the others have a lease

`leader_that_restarted_without_the_store_commits_and_admits_cache_nodes` failed once at 6c0ff51f, and in 6 of 60 runs by itself. For a while it slept 3 s before each restart.
The [cause is fixed](recovery.md#found-on-the-way), and the sleeps are gone. It then failed 2 of 100 runs, on the documented wait of a new table's second version for an archive, so it now archives once
before the first fault. It passed 120 of 120 runs, 12 at a time. Two new tests restart all voters under a first leader without the store, with current and with old disks.

## Late range merges

`test_range_merges_keep_pins_and_lineage_through_the_loss_of_a_node[1000003]` failed once at 9b52a25b, on a saturated machine: its bases had not merged after 90 s. Seven further runs passed.
In the four that were measured, the wait took up to 33 s, every run evicted pages, and three had failed merges beside refused reservations of memory. The failed run's logs were not kept.
A late merge was an expected failure for a time. It fails the test again, after [two fixes](range-merges.md#late-merges).

The test then timed out once more, and was itself wrong. Its 100 edits change 38% of the rows, and the tree of ranges may hold back up to 44% of a range's, so the merges that it awaited were not always due.
In two of four traced runs 7 of 16 bases were left, where 8 fail, and in one of them no merge was running. It now makes up to 40 more edits until most bases have merged, which stays below the share of deleted rows that forces a rewrite.
**That changes a fault test's workload.**

## The upgrade cases and the manual's examples

The model that made these changes wrote this section. The next has another's review.

| Test | Change |
|---|---|
| `force_admit_hides_archive_after_upgrade` | The same steps, after a recording of those of 16d2364. It no longer samples new interruptions |
| `repeated_restore_revives_removed_tables` | It requires two refusals, not one, and waits 60 s for each, not 15. **Weaker** without that release's binary: see [test-suite.md](test-suite.md) |
| `voter_omits_cause_of_refused_handshake` | Stricter: the voter's own log must name both versions, where any line with "version" passed. Its peers are recorded |
| `clients_doc_example_fails` | Replaced by `test_examples_of_page_run[clients]`, with 600 rows too. Its vectors have 2 dimensions, not 16, and its cluster has two nodes |
| `run_command` | One function for three. Its callers now give every cache node's URL |

## Since 578133bc

A model that wrote none of these changes read every change to an existing test, unit tests included. It ran none of them. No workload file has changed.

| Change | Verdict |
|---|---|
| `test_range_merges.py`: up to 40 more edits in a round | Stricter: a late merge fails again, and lineage reads are always required. **Easier** than its first form, since the further edits also give a slow merge more time and more reason to start. Every read is still compared |
| `test_consecutive_keys_take_no_memory_and_no_page` | The same assertions. Narrower: its `add_columns` no longer runs beside compaction, whose conflict is documented |
| `test_bulk_commits_leave_memory_early_and_stay_readable` | As strict. It reads the versions that the writes returned, since a compaction may take a number |
| `force_admit_hides_archive_after_upgrade` | The same assertions, and CI no longer skips it. Narrower: one recorded interruption |
| `repeated_restore_revives_removed_tables` | CI no longer skips it. **Weaker** there: the second recording replaces the disks, so a refusal that damaged them for 16d2364 would pass |
| `voter_omits_cause_of_refused_handshake` | Stricter on the message, and CI no longer skips it. Its peers repeat one recorded refusal |
| `registered_row_id_names_two_rows` | **Weaker** alone: its delete names a version, which that table now requires. `old_address_deletes_other_row` covers the delete without one |
| `registered_table_exposes_old_lance_index_bugs` | Stricter: no longer an expected failure, with the same body |
| `clients_doc_example_fails` | Removed. `test_manual.py` runs that example with smaller vectors, and those of the other pages |
| `only_sustained_delay_limits_the_queue` | It follows the documented limit of 7 ms, as tightly, and adds that the limit holds. **Weaker** on recovery: the limit must be lifted in 400 ms, not 60 |
| `fast_reads_of_an_idle_ring_do_not_lift_the_limit` | The same assertion. Narrower: the test itself says that the device is full |
| `leader_that_restarted_without_the_store_commits_and_admits_cache_nodes` | Stricter: no sleeps. Narrower than its first form: it archives first, so its table avoids the wait of a second version, which is a known issue |
| `link-partitions` | Stricter on which tables may wait, though not as strict as before any exemption. A table without an acknowledged declaration counts as older than the leader |
| `bare_server_take_and_unpipelined_reads_return_the_generated_rows` | As strict, with scattered keys in place of consecutive ones |
| `upgrade_benchmark.py`; the tests of `state/parallel.rs` and `range_tests.rs` | Stricter |
| `released.json` | Additions, and renames within the unreleased format 6. No stored type lost a member |
| `run_command`, the renamed cases, the bench's checker and all other edits | As strict: new names, arguments or fields |

That model also read the promotion of extents, the read threads, the acknowledgement and the renewal beside the catalog's state lock, the archive read for a leader
without the store, the closing of silent connections, and the catalog's part of a purge. It found no lost data and no wrong answer within one build.
`renewed_tables` is an optional field within protocol 11, so a leader built before f24fe181 ignores it, and a later cache node's `latest` would be stale. That breaks the rule for [new fields](../docs/formats.md), but no release has such a leader.
No test races a promotion with an edit, an eviction or a purge.

## Tags that a set-up writes straight to the store

The set-up of `second_restore_loses_registered_tags` failed once at 0667cd94, as plain Lance reported that its own new tag existed. By reading, the simulator had failed a PUT that took effect, as it does
for one write in 2,000. The 16 such calls now accept that error if the tag names the expected version. No assertion changed. Nobody else has reviewed this.

## Three races in one run of de817c4c

Each test had passed twice on the same product code or its parent. The causes are by reading, and nobody else has reviewed the changes.

| Test | Cause | Change |
|---|---|---|
| `long_tag_blocks_deletion` | The awaited deletion came between Lance's listing and its read | The poll goes on after that error |
| `test_create_sets_the_retention_of_a_declared_name` | An export retains version 1 for five minutes | It waits until version 1 or 2 expires |
| `test_closed_tables_answer_pinned_fetches_without_the_catalog` | Every answer was right, but the survivor unpacked no table, as all were open | The original timing still checks the answers. A second variant waits until the tables are closed, and requires the unpacking |

## Since 2dfe3a81

| Test | Cause | Change |
|---|---|---|
| `force_admit_through_restarted_cache_node` | On a saturated machine the command ran before the restarted cache node had opened its disk and its port | It first waits up to 60 s for `/health`. The node cannot join before the command, so one that listens only after joining still fails the case |
| `test_releases.py`, and the cases that unpack a release's catalog | Two copies of one fixture ran at once. They share a cluster id and logged addresses, so a voter found its duplicate and exited | Each holds a lock on the fixture's file. No assertion changed |
| `tests/promises/erasure.py` | A search of the bucket restarted at each injected store error | Its client repeats a failed request. No assertion changed |
| `test_rows_that_only_the_primary_loaded_reach_the_second_copy` | One node restarted 3.6 s after the other, which became the primary. The client kept its placement and fetched through the second copy, so nothing was left to warm | It connects again after the restarts. With a forced delay of 3 s, the old form failed 2 of 4 runs and the new form 0 of 4. On 2dfe3a81 neither failed, as the primary was the first one again before the fetches. No assertion changed |

A model that wrote none of the following changes reviewed them.

| Test | Verdict |
|---|---|
| `test_time_to_live_follows_its_column` | As strict for a drop and a cast. A rename now keeps the setting, as intended. Nothing tests a rename below cluster version 7 |
| `literals_are_compared_without_loss` | Slightly weaker: a fraction near 2^64 is now refused, since Lance rounds it, and moved to the test of refusals |
| `test_releases.py` with the finalization; `tests/promises/erasure.py` | Stricter; as strict |
| `abandoned_purge_expires_later_versions` | As strict. It expects the purge's new error, and compares the same version |
| `test_interrupted_purge_is_repeated_and_returning_nodes_erase_their_disks` | Its pattern also matched a longer list of nodes. It now requires the exact list again |
| `long_tag_blocks_deletion`, `test_closed_tables_answer_pinned_fetches_without_the_catalog`, `create_plain_tag`, `rounds_wait_only_for_the_interval_and_count_concurrent_callers` | As strict, and the causes given above fit the code. No original failure was reproduced |
| `commit_across_version_gap_exhausts_client` | Stricter: it requires the exact error of six operations |
| `test_create_sets_the_retention_of_a_declared_name` | **Narrower**, and the cause given above is wrong: version 1 of 12 quiet tables expired after 11 to 14 s. The test no longer sees an export release version 1. A backlog of exports on the shared cluster is likely, and not traced |
| The simulation's `run_cache_node`; `unknown_entry_version_aborts_voter` | Stricter: a node that sees a lost commit fails the run, unless a bug is planted; as strict, with versions 7 and 8 |
| The fixture locks, and `force_admit_through_restarted_cache_node` | As strict |
| `test_rows_that_only_the_primary_loaded_reach_the_second_copy` | The same assertions. Narrower: no client outlives the restart of both caches |

`bulk_delete_repeats_the_keys_that_were_throttled` failed once under load with one object left. By inference a losing hedge of its set-up landed after the deletion, so the set-up's PUTs are no longer hedged. Another model found it slightly stricter.

`new_tables_delay_readiness` failed in its set-up in 5 of 5 runs once small disks reported 6.5% less capacity: two tables then took over 80% of a node, which gets no more first copies.
Its disks now have 103 MiB, not 96, which restores the capacity that it describes. It passed 8 of 8 runs with 100 to 106 MiB. No assertion changed. Another model found it as strict.

That model found `test_registered_rows_have_the_versions_that_wrote_them` **weaker** than its first form: it now [expects the backfill's version](bugs/registered-backfill-locks-out-lance-14.md) as a creation version.
`registered_backfill_counts_as_insert` keeps the stricter expectation, as an expected failure.

`rows_of_several_shards_come_from_one_version_in_request_order` now expects the unpinned request at the shard with the lowest row id. Another model found it as strict.
