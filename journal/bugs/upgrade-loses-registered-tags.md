# A purge after the upgrade lost the tags that a failed deregistration had changed

**Found by:** a model reading [an earlier fix](restore-loses-tag-files.md). Another reproduced it with 16d2364.

**Symptom:** A deregistration failed under 16d2364 after it had written the tags. The table was dropped after the upgrade, and its directory
kept one of five registered tags, or four if the voter had replayed the registration from its log.

**Cause:** Format 3 holds only the union of the registered tags and those of each freeze, which the migration did not use. 16d2364 also
made no backup of a deleted tag file.

**Fix:** The migration takes the tags of that union whose versions are below the fence. Of two versions of a tag, it takes the one that
is not current. The purge creates a missing file of such a table without a backup, as long as the newest manifest is Pennon's.

The union cannot show everything. A tag that was created later on a registered version is kept too, one that moved between registered versions
again after the failure may keep another of them, and the metadata of a deleted file is gone.

**Still open** (`restore_of_format_3_loses_registered_tags`): An archive of 16d2364 holds only the current tags. If they changed within one archive
interval of the registration, or cleanup has deleted the older objects, nothing in the bucket has the registered ones, so no fix is possible.
Refusing the restore would not help: that archive does not record the failed deregistration, and a restore by 16d2364 lacks the same tags.
A search of every byte of the fixture's bucket confirmed it: the name of the deleted tag is in no object, and all five copies of the tables' metadata
have the moved versions. The bucket is that of a table which was registered with those tags, so no rule can tell the two apart.

**Test:** The case `upgrade_loses_registered_tags`, on the data of `tests/fault_fixture.py`.

**Cost:** One more GET in the purge of such a table.
