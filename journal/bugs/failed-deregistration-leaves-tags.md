# A failed deregistration left its tag files

**Found by:** a model testing store faults during deregistration.

**Symptom:** The purge of a dropped table deleted a tag that the table was registered with. An export could not be
registered after the loss of its cluster, because a tag file named a deleted manifest.

**Cause:** A deregistration writes the tag files before the table leaves the catalog. The purge took a replaced file
for Pennon's own by its modification time.

**Fix:** The catalog records the tags of a registration, and the purge moves them back and keeps them. It does not know
them for a table that was restored from the archive or loaded from an earlier release's snapshot. A registration
[leaves out](cleaned-table-cannot-be-registered.md) a tag whose version is gone.

That fix missed a tag whose file the deregistration had deleted, as a model testing it found.

| Option | Result |
|---|---|
| The purge creates any registered tag that is absent (a17cfe0) | Reverted, as the simulation reported leaks. It registers tags without their files, so it was right: the purge created files that no deregistration had deleted. The metadata was lost too |
| Delete tags only after the table has left the catalog | Not built. Cleanup would have to finish that after a crash, and on MinIO its DELETE would race with a tag that Lance creates after the call |
| Copy the file beside the cleanup guard before its deletion | Chosen. The purge restores exactly those files, and whatever deletes the guard deletes the copies |

A model testing that found three more faults. The copy's key held the tag's name, which made it too long for MinIO, and now holds
a hash (`long_tag_blocks_purge`).

**Open:** The archive lacks `registered_tags` and `bucket_tags`, and a copy's key holds the old table id, so a restore undoes both fixes.
There was no time to add them. `restore_loses_registered_tags` and `restore_reports_own_tag_as_fork` are expected failures.

**Tests:** The cases `failed_deregistration_leaves_tags` and `failed_deregistration_deletes_registered_tag`.

**Cost:** One more field in a table's record, three requests for each deleted tag, and two GETs for each registered tag in a purge.
