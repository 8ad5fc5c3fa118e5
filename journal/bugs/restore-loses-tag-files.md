# A restore lost the record of a table's tag files

**Found by:** a model testing the fix of [a failed deregistration's tags](failed-deregistration-leaves-tags.md).

**Symptom:** After a failed deregistration and a restore, a purge left the directory without registered tags, and the
deletion of a tag caused a false fork.

**Cause:** The archive lacked `registered_tags` and `bucket_tags`, and the key of a tag's backup holds the old table id.

**Fix:** Catalog format 5 archives both, with the table's first id, and the purge looks for backups from that id on. A freeze always
advances the metadata version: beside a compaction lease it did not, so the archive would have missed it.

A model testing upgrades found that a snapshot of format 3 lacks `registered_tags` too, as does an older archive. The migration takes
them from `bucket_tags`, [also after a failed deregistration](upgrade-loses-registered-tags.md). For a table without either, the leader records the
tag files that are older than the registration before it freezes the table. After the restore of such an archive, the file of each
current tag counts as Pennon's.

The rest of the catalog's state was checked by reading:

| State | After a restore |
|---|---|
| Namespaces, keys, table infos, retentions, archived versions, dropped and deregistered tables, former heads | Kept |
| Late requests of a failed deregistration | Were lost, and are now kept. They delay an attempt after a change of tags |
| Pins, sizes | Rebuilt from the tags and the head |
| Outcomes and renewals | Their ids are below the new transaction floor |
| The conflict window, the last backfill, deleted file names | They concern requests and caches of the old table id |
| Former names | Every name counts as reused |
| Garbage lists, deletion marks, the lag of shared objects | Cleanup waits until the imported versions have expired, and finds the files as orphans |
| The export and protected objects | Cleanup [keeps the newest manifest's files](restore-unprotects-export.md), and manifests of retained versions |
| Leases | They end, as documented |
| Cache nodes, placements | The nodes register again |
| Staged tables, and dropped ones without a version | No client saw their rows. Their files stay in the bucket |

**Tests:** `restore_loses_registered_tags`, `second_restore_loses_registered_tags`, `restore_reports_own_tag_as_fork`,
`upgrade_finds_the_registered_tags_of_a_table_that_was_never_frozen` and `test_deregistration_records_the_registered_tags_that_an_archive_lacks`.

**Cost:** A new format version. An archive object that holds metadata also lists those tags.
