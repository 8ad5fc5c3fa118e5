# A partial restore was archived, or changed

Found by a model testing the operator's tools.

**Symptom.** A restore that was interrupted, or that met a table which an application had just created, left a
partial catalog. It was archived, so the next restore exited 0 with 21 of 600 tables. A repeat also
brought back a revoked key, and an archived key was skipped if a new one had its name. A restore omitted
declared tables, and merged an abandoned cluster with its keys into one that had reused the bucket.

**Cause.** The state did not know of a restore before its first table, and allowed everything during one. Each
repeat created every absent key, and took `AlreadyExists` for its own earlier work.

**Fix.** A record before the takeover starts the status `Running`, in which nothing is archived, and only
revocations and the drop or rename of an earlier table are allowed. Every table is read and checked
before that record, so an archive that cannot be restored blocks nothing. Namespaces and keys are
imported once, in one record. A key whose name is in use is renamed: a refusal would break the
documented procedure, which creates keys first. A cluster that an earlier release left half restored
stays writable, and can finish. Declared tables are imported empty, and a cluster that has claimed the
bucket for itself refuses to restore.

**Tests.** The cases `interrupted_restore_hides_tables`, `create_during_restore_blocks_it`,
`restore_merges_abandoned_cluster`, `restore_omits_declared_table`,
`restore_repeat_revives_revoked_key` and `restore_skips_key_of_same_name`, and `tests/catalog/restore.rs`.

**Cost.** Changes are refused until an interrupted restore is repeated. New records in format 4.
