# A failed deregistration left its tag files

**Found by:** a model testing store faults during deregistration.

**Symptom:** The purge of a dropped table deleted a tag that the table was registered with. An export could not be
registered after the loss of its cluster, because a tag file named a deleted manifest.

**Cause:** A deregistration writes the tag files before the table leaves the catalog. The purge took a replaced file
for Pennon's own by its modification time.

**Fix:** The catalog records the tags of a registration, and the purge moves them back and keeps them. A registration
[leaves out](cleaned-table-cannot-be-registered.md) a tag whose version is gone.

That fix missed a tag whose file the deregistration had deleted, as a model testing it found.

| Option | Result |
|---|---|
| The purge creates any registered tag that is absent (a17cfe0) | Reverted, as the simulation reported leaks. It registers tags without their files, so it was right: the purge created files that no deregistration had deleted. The metadata was lost too |
| Delete tags only after the table has left the catalog | Not built. Cleanup would have to finish that after a crash, and on MinIO its DELETE would race with a tag that Lance creates after the call |
| Copy the file beside the cleanup guard before its deletion | Chosen. The purge restores exactly those files, and whatever deletes the guard deletes the copies |

A model testing that found three more faults. The copy's key held the tag's name, which made it too long for MinIO, and now holds
a hash (`long_tag_blocks_deletion`).

The other two came from [a restore](restore-loses-tag-files.md). Following up a lead on late requests found two more:

| Case | Cause | Fix |
|---|---|---|
| `late_request_restores_deleted_tag` | The purge created the file with a PUT, which could arrive again after Lance had deleted the tag | A multipart upload, as in a deregistration |
| `recreated_tag_loses_metadata` | A second deregistration wrote the deleted file again without its times and metadata | The first copy is never replaced, and the purge adds its missing fields |

A late PUT of a copy loses nothing: Lance ignores the file, and the next table of the directory has a higher id
(`test_late_backup_of_a_tag_stops_neither_lance_nor_a_registration`).

**Tests:** The cases `failed_deregistration_leaves_tags` and `failed_deregistration_deletes_registered_tag`.

**Cost:** One more field in a table's record, three requests for each deleted tag, and a listing and up to three GETs for each registered tag in a purge.
