# A failed deregistration left its tag files

**Found by:** a model testing store faults during deregistration.

**Symptom:** The purge of a dropped table deleted a tag that the table was registered with. An export could not be
registered after the loss of its cluster, because a tag file named a deleted manifest.

**Cause:** A deregistration writes the tag files before the table leaves the catalog. The purge took a replaced file
for Pennon's own by its modification time.

**Fix:** The catalog records the tags of a registration, and the purge moves them back and keeps them. It does not know
them for a table that was restored from the archive or loaded from an earlier release's snapshot. A registration
[leaves out](cleaned-table-cannot-be-registered.md) a tag whose version is gone.

**Tests:** The case `failed_deregistration_leaves_tags`.

**Cost:** One more field in a table's record, and one GET for each such tag in a purge.
