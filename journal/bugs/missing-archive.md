# Acknowledged changes were not archived

Found by a model testing the operator's tools.

**Symptom.** A restore took back a deregistered table, and cleanup later deleted its new owner's files. A fenced
cluster whose leader crashed did not archive its last commits. `pennon archive` wrote nothing for a
cluster with keys and no table.

**Cause.** A deregistration was acknowledged before its archive. A fenced voter tried to archive only if it led
at that moment. Only a table made a cluster claim its bucket.

**Fix.** A deregistration is archived before it is acknowledged. A fenced voter archives whenever it leads,
until its lease ends. A cluster with a namespace or a key claims a bucket that has no owner. It does so
by itself only if the bucket has no earlier archive, which its own would hide.

**Tests.** The cases `restore_deletes_deregistered_files`, `fenced_cluster_skips_last_archive` and
`archive_without_table_writes_nothing`.

**Cost.** One more archive object for each deregistration.
