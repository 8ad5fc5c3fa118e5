# Known losses

A model checked each loss, wrong answer and leak that was known at 2dfe3a81 against the journal, the manual and the cases. It ran no test for this.

| State | Meaning |
|---|---|
| Fixed | A change removed it. What that change leaves has a row of its own |
| Stated | The manual states the behaviour, or the trigger breaks one of [the assumptions](../docs/guarantees.md#assumptions) |
| Tried | It is open. A fix was built and failed, or an experiment showed that none can work |
| Analysed | It is open. The options were rejected by reading, and none was built |
| Untried | It is open, and the journal has no attempt |

| Trigger | State | Evidence |
|---|---|---|
| A data file name is reused after a million later deletions | Tried | [Tombstones](bugs/reused-lance-file-name.md) worked, and grew without a bound |
| It is reused after a restore or a new registration | Analysed | [The archive lacks the record](bugs/restore-forgets-deleted-file-names.md) |
| A column drop or an index plan outlives a restore by 37f4610 or older | Tried | [The drop](bugs/prepared-transaction-outlives-restore.md) equals a valid one, and two checks of [the plan](bugs/index-plan-outlives-restore.md) failed. Later restores leave a gap |
| An archive of 16d2364 is restored after a failed deregistration, and the table is dropped | Tried | [No byte of the bucket](bugs/upgrade-loses-registered-tags.md) has the tags |
| pylance gets a name with `$` | Tried | [The recorded requests are identical](bugs/dollar-name-drops-other-table.md) |
| A dropped or lost table's transaction is committed to its namesake | Analysed | [Three options](bugs/indistinguishable-lance-requests.md) |
| An old Lance's cleanup runs in the bucket with delete rights | Tried | [Guards](bugs/old-lance-ignores-fence.md) stop all but Lance 0.11 and older, and some releases on an empty table |
| A store ignores the condition of a DELETE, and applies it over 10 s after its connection closed | Tried | [Three other deletions](bugs/late-tag-requests.md) failed |
| A node that is paused or cut off throughout a purge uploads or serves an erased row | Fixed | [The purge fails, and names the node](bugs/purge-succeeds-without-a-node.md) |
| Such a node has not joined again since a restore | Untried | [A restore could import the nodes](bugs/purge-after-restore-skips-cut-node.md) |
| An upload lands after a purge: the leader's, a restarted process's, or that of a client whose clock is ahead | Untried | Left by the fixes of [late PUTs](bugs/slow-put-lands-after-purge.md) and [delayed writes](bugs/delayed-request-uploads-purged-row.md) |
| A purged table's name had a table that was dropped or overwritten | Fixed | [The purge is refused](bugs/purge-skips-earlier-tables.md) until its final deletion |
| The table was renamed in between, or the earlier one committed version 1 and was never published | Untried | [The limits of a purge](../docs/purge.md#limits), and [what stays of such a create](bugs/purge-skips-failed-overwrite.md) |
| Purged rows are in old object versions, removed nodes' disks, RAM, swap or freed blocks | Stated | [The limits of a purge](../docs/purge.md#limits). A shared object of 37f4610 fails it |
| A sole voter's disk loses synced data | Stated | [Archived commits are noticed](bugs/sole-voter-with-truncated-log.md). An incarnation after each crash was [rejected by reading](bugs/closed-table-serves-lost-commit.md) |
| Most voters' disks are rolled back | Stated | A cache node that has seen a lost commit [now exits](bugs/closed-table-serves-lost-commit.md). The catalog goes on |
| `--trust-disks` is given for a rolled-back disk | Stated | [Forcing admission](../docs/recovery.md#forcing-admission) |
| A restore or a forced admission follows unarchived commits | Stated | [Recovery](../docs/recovery.md) |
| A restore loses a new table, whose directory stays | Analysed | [It has the only copy of the rows](bugs/restore-leaks-lost-table.md), and the command lists it |
| A quorum of clocks jumps ahead | Stated | [Catalog time](../docs/catalog.md#time) |
| A leader's clock gain hides a backfill from a write | Fixed | [Versions decide from the write's arrival](bugs/backfill-conflict-by-timestamp.md) |
| The backfill lands before that arrival, and the clock of the write's id had jumped ahead | Analysed | [Two options](bugs/backfill-conflict-by-timestamp.md#a-clock-gain-still-hid-a-backfill) |
| A cache node follows a leader from before f24fe181 | Stated | [No release has such a leader](leads.md#after-the-runs-on-separate-machines), and only [neighbouring releases](../docs/deployment.md#upgrade) run side by side |
| An old `_rowid` is used after the removal of `pennon.reused_row_id_end` | Stated | [The id is then a valid one](bugs/indistinguishable-lance-requests.md) |
| A rollback precedes the registration that declared the key | Fixed | [It keeps the key](bugs/rollback-removes-declared-key.md) |
| Registered or converted rows report version 1 | Fixed | [They are never too early](bugs/converted-rows-report-version-1.md) |
| 2dfe3a81 has converted them | Analysed | [Nothing tells their 1 from a true one](bugs/converted-rows-report-version-1.md) |
| pylance 14 queries a bitmap, label or text index after upserts | Tried | [Three states are refused or repaired](bugs/row-ids-expose-old-lance.md). The manual still [warns of wrong answers](../docs/engines.md#contention) |
| An empty table's column is dropped and added again unchanged, and an older append lands | Stated | [Conflicts](../docs/writes.md#conflicts). [Any other change of the schema](bugs/keyless-append-ignores-base-version.md) rejects it |
| A stale append has a mapped or legacy file | Fixed | [The checks follow Lance's mapping](bugs/stale-append-column-mapping.md) |
| A read key's write is refused, and its id is repeated under another key | Tried | [All three designs](bugs/write-lands-after-early-refusal.md) were built |
| A read key takes a lease under another key's transaction id | Fixed | [From cluster version 7](bugs/read-key-decides-transaction-outcome.md) |
| A key is revoked while a node is cut off | Stated | It reads pinned versions there for [up to 15 minutes](../docs/security.md#api-keys) |
| `file_name_secret` leaks | Untried | It [can be changed](bugs/lance-session-outlives-rotation.md). The gateway could check a range against the shared object's trailer, which names each file's table |
| The reader of the audit log stalls, or the node is killed | Stated | [The audit log](../docs/security.md#the-audit-log). A blocking write [stopped all commits](bugs/blocked-log-write.md) |
| A tenant fills the log with refused requests, reads node addresses, or tries other tenants' key names | Stated | [There are no quotas](../docs/security.md#api-keys). [Recorded refusals](bugs/recorded-refusals-quote-long-names.md) are bounded in size |
| A commit, tag or branch reaches the bucket directly | Stated | [It is reported as a fork](../docs/lance.md#the-fence) |
| The bucket is copied, and has a table that format 1 registered | Fixed | [Its oldest manifest shows the copy](bugs/bucket-copy-resets-times.md) |
| A registered table in a copied bucket has orphans, which stay | Analysed | [Nothing tells them from a user's files](bugs/bucket-copy-resets-times.md) |
| A backup is copied to a location that is still reserved | Analysed | [The copy has the same ETag](bugs/indistinguishable-lance-requests.md), and its registration is refused |
| 16d2364 is upgraded before its tables with packed lists are copied | Untried | [Only the instructions changed](bugs/upgrade-discards-packed-rows.md) |
| 16d2364 must finish its own interrupted restore | Tried | [Skipping the removed tables](bugs/repeated-restore-revives-removed-tables.md) lost live ones |
| A lost table's export is registered after a million further commits, or after an unexported restore | Untried | [It has not been reproduced](checks-of-fixes-and-purges.md#not-tried) |
| A restore loses every version of a declared table | Stated | [It gets version 1 again, and an empty version 2](../docs/recovery.md#versions-after-a-recovery) |
| JavaScript parses a row id over 2^53 as a number | Stated | [Ids may be strings](../docs/http-api.md#errors) |
| An indexed search has the default probes | Stated | [It is approximate](../docs/search.md#with-and-without-an-index) unless `exact` is set |
| `versions()` has a limit over 256 while another thread commits through the handle | Analysed | [A commit's listing is the same request](bugs/indistinguishable-lance-requests.md) |
| The column of a time to live is renamed | Fixed | [From cluster version 7](bugs/rename-ends-ttl.md) |
| It is dropped, cast or overwritten, or an expired row is read before the next check | Stated | [Deleting by age](../docs/writes.md#deleting-by-filter-or-age) |
| A rollback passes only registered versions or rollbacks that replaced it by a column of its name | Untried | [Those versions do not record it](bugs/rollback-moves-ttl.md) |
| A write makes a row match during a delete by filter, or an update outlasts its client's timeout | Stated | [Deleting by filter](../docs/writes.md#deleting-by-filter-or-age), [cancellation](../docs/writes.md#cancellation) |
| The bucket is versioned, or a lifecycle rule expires its objects | Stated | [The bucket](../docs/deployment.md#the-bucket) |
