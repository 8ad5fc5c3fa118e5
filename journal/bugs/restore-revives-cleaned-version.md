# A restore brought back a version whose files were deleted

**Found by:** a model testing the operator's tools, as a lead.

**Symptom:** After the restore of an idle cluster whose clocks were ahead, an expired version could be tagged.

**Cause:** Cleanup follows the time of the last archive pass, which writes no object if nothing has changed. A restore under clocks
that are behind continues from the time of the last object.

**Fix:** A pass writes an object if it makes files or a dropped table due for cleanup after that time.

**Test:** `restore_revives_cleaned_version`.

**Cost:** In an idle cluster, at most one object in two transaction lifetimes, while files are due.
