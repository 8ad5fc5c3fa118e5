# After a restore, a node with 128 MiB refused every repack of columns

**Found by:** a model testing the fix in `compaction-plan-outlives-restore.md`, which caused it.

**Symptom:** A repack of 10 rows failed with "the operation needs ... bytes of Request memory".

**Cause:** The comparison of old and new values reserved 32 MiB for two concurrent reads, and a request on such a node
may have 28 MiB. It and the two checks for nulls also kept their reservations until the commit ended, so those added up.

**Fix:** If 32 MiB exceed the limit, the node makes the same reads in sequence, in 20 MiB. Each of the three checks releases its reservation when it has passed.

**Test:** The case `small_node_refuses_repack_after_restore`.

**Cost:** Such a node waits for twice as many reads in a row. Not measured.

**Superseded:** The comparison of values is removed, since [a recovery no longer reuses version numbers](../version-gaps.md).
