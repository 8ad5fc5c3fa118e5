# A sole voter with a truncated log reuses archived version numbers

**Found by:** a model testing the operator's tools.

**Symptom:** With its last log segment cut after its sync, the voter starts and gives the next write the number of an archived version. A snapshot of the lost version reads the later rows. No promise covers this, because every disk is rolled back.

**Cause:** A crash can leave the same bytes, so the segment counts as a torn write. Only a forced admission compared the log with the archive.

**Fix:** A sole voter compares its log with the newest archive object before its first ownership lease. Commits and the archiver need that lease, and reads do not. If an object of its own cluster is ahead, the node exits and names `pennon restore`. It discards nothing.

**Limits:** It can answer reads from the old log until the store answers. Commits that were never archived leave no trace, so their numbers are still reused. An archive that fails with a permanent error is logged, and counts as not ahead.

**Test:** The case `sole_voter_with_truncated_log_reuses_versions`. A model testing the fix rolled the log back to before a restore, and the voter took its own archive for another cluster's (`restored_sole_voter_ignores_own_archive`). It now compares the archive's metadata version too. With the store paused at the start, changes of placement raised the log's metadata version above the archive's, so an object whose id the log has not reserved now counts as ahead (`placement_changes_hide_sole_voter_rollback`, `sole_voter_rollback_revives_revoked_key`).

**Cost:** One LIST before a sole voter's first commit after a start, and a read of the archived catalog if its log has not recorded the newest object. With an `archive_interval_ms` of 100, which makes that likely, and a store latency of 20 to 60 ms, five restarts after a kill were ready in 0.4 to 6.0 s, against 0.5 to 0.7 s before. With the store paused, one restart served a read after 0.3 s.

## Two more bugs

A model testing those changes found two more bugs. The [stamp on each archive object](../recovery.md) has since replaced the comparison, and fixed both.

| Case | Cause | Untried fix |
|---|---|---|
| `restored_sole_voter_without_common_table` | After a restore, `owned_since_ms` differs from `created_at_ms` | Compare it with `get_ownership_start_ms` |
| `sole_voter_exits_on_reused_bucket`, **caused by 4ec2951** | The comparison of metadata versions also matches any younger cluster. That change stays, because the loss that it fixed is worse | Require that the owner marker records a takeover |
