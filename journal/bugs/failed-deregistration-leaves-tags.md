# A failed deregistration left its tag files

**Found by:** a model testing store faults during deregistration.

**Symptom:** The purge of a dropped table deleted a tag that the table was registered with. An export could not be
registered after the loss of its cluster, because a tag file named a deleted manifest.

**Cause:** A deregistration writes the tag files before the table leaves the catalog. The purge took a replaced file
for Pennon's own by its modification time.

**Fix:** The catalog records the tags of a registration, and the purge moves them back and keeps them. It does not know
them for a table that was restored from the archive or loaded from an earlier release's snapshot. A registration
[leaves out](cleaned-table-cannot-be-registered.md) a tag whose version is gone.

That first fix missed a tag whose file the deregistration had deleted, as a model testing it found. The purge now
creates that file again, if a deregistration was attempted and the tag's manifest predates the registration. The new
file has the tag's version but not its metadata. On such a table, a registered tag that Lance deletes in the bucket
between the drop and the purge also comes back.

**Tests:** The cases `failed_deregistration_leaves_tags` and `failed_deregistration_deletes_registered_tag`.

**Cost:** One more field in a table's record, and one GET for each such tag in a purge.
