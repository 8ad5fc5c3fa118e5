# A failed deregistration left its tag files

**Found by:** a model testing store faults during deregistration.

**Symptom:** The purge of a dropped table deleted a tag that the table was registered with. An export could not be
registered after the loss of its cluster, because a tag file named a deleted manifest.

**Cause:** A deregistration writes the tag files before the table leaves the catalog. The purge took a replaced file
for Pennon's own by its modification time.

**Fix:** The catalog records the tags of a registration, and the purge moves them back and keeps them. It does not know
them for a table that was restored from the archive or loaded from an earlier release's snapshot. A registration
[leaves out](cleaned-table-cannot-be-registered.md) a tag whose version is gone.

**Open:** That fix misses a tag whose file the deregistration has deleted, as a model testing it found. In a17cfe0 the purge
created that file again, if a deregistration had been attempted and the tag's manifest predated the registration. The case passed, but
ten seeds of the simulation's `lifecycle` scenarios reported such tag files as leaks, so it is reverted. Whether the model or the
fix is wrong was not determined.

**Tests:** The cases `failed_deregistration_leaves_tags` and `failed_deregistration_deletes_registered_tag`, an expected failure.

**Cost:** One more field in a table's record, and one GET for each such tag in a purge.
