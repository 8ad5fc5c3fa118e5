# A restore leaves the directory of a lost table (open)

Found by a model testing the operator's tools.

## Symptom

A table is created after the last archive object, and `pennon restore` loses it. Its directory under `tables/` is never
deleted, and no command lists it. No table is affected.

## Cause

The search for orphans visits only the directories of tables that the catalog has.

## Why it is open

No fix was built. The directory holds the only copy of acknowledged rows, and can be registered if it has an export. No record
tells it from that of a deregistered table, or of an earlier cluster on the bucket, which cleanup must never delete. A sweep would
have to infer that from the id and the manifests, and a wrong inference loses a table to save space.

Even an exact sweep would delete rows that a user can still want: the table's retention was lost with it, so no time is known at which they expire.

## Test

The case `restore_leaks_lost_table`, expected to fail.
