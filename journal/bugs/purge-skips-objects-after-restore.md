# A purge skipped objects from before a restore

Found by a model that tested the system.

**Symptom.** After a restore, a purge succeeded although archive blocks held the deleted keys, or a shared object of 37f4610 held the row.
Another model found the same after a deregistration and a registration.

**Cause.** It found a table's earlier ids in `first_table_id`, which is archived only for registered tables, and in trailers, which cleanup deletes. It took the time of the restore for the table's creation.

**Fix.** A table away from its default location counts as older than every object. An archived id with no known location is resolved by reachability: its blocks are zeroed
unless some table's archive refers to them. A list of earlier ids was rejected, because 2dfe3a81 has recorded none. Since its purges have recorded incomplete scans, such a table is scanned whole by each purge before cluster version 7, and by the first after it.

**Tests.** `purge_after_restore_skips_archive_blocks`, with two restores, `purge_after_restore_skips_old_shared_objects`, `purge_after_registration_skips_archive_blocks`, `purge_erases_blocks_of_unknown_table_ids` and
`scan_of_format_version_6_is_repeated_for_a_table_with_an_earlier_identity`. In one run by hand, a key that a purge of 2dfe3a81 had left was erased after a rolling upgrade.

**Cost.** Any shared object of 37f4610 now fails the purge of a registered table, since that table may have been deregistered before. Trailers are read twice for such tables.
