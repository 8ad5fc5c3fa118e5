# An expired dropped table stopped the archive of a restored cluster

Found by a model reading the code.

**Symptom.** After a restore, archiving failed on an archive object that the earlier cluster had deleted, until the
table was purged.

**Cause.** The import read only the head and the deltas of the tagged versions. The archiver later needed the
checkpoints before them.

**Fix.** An expired dropped table is imported with its head, which the purge uses, and with no pins or blocks.

**Tests.** `expired_dropped_table_with_deleted_blocks_does_not_stop_the_archive`.

**Cost.** None.
