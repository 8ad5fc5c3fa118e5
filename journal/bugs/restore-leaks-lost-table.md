# A restore leaves the directory of a lost table (open)

Found by a model testing the operator's tools.

## Symptom

A table is created after the last archive object, and `pennon restore` loses it. Its directory under `tables/` is never
deleted, and no command listed it. No table is affected.

## Cause

The search for orphans visits only the directories of tables that the catalog has.

## What was fixed

`pennon restore` lists each directory `tables/<id>.lance` that no live or dropped table has. That costs one listing
for each 1,000 directories, and node protocol 9.

## Why it is open

Pennon does not delete them. The directory holds the only copy of acknowledged rows, and can be registered if it has an export. No record
tells it from that of a deregistered table, or of an earlier cluster on the bucket, which cleanup must never delete. A sweep would
have to infer that from the id and the manifests, and a wrong inference loses a table to save space.

Even an exact sweep would delete rows that a user can still want: the table's retention was lost with it, so no time is known at which they expire.

## Test

The case `restore_leaks_lost_table`, expected to fail. `restore_omits_lost_directory` finds the directory and registers it.
