# The check of a Lance commit for nulls exceeded `memory_bytes`

**Found by:** a model reading the fix in `repack-comparison-exceeds-memory.md`, and a model testing the system.

**Symptom:** pylance made a column of 512 values of 1 MiB non-nullable, and a node of 128 MiB reached 1,097 MiB.

**Cause:** The first read had 512 rows, each later one was sized by the rows before it, and none had a value limit.

**Fix:** The checks of new files and of schema changes share the limit of a repack's comparison. The same run then reached 110 MiB.
That limit now also refuses a row that exceeds the node, as other reads do. The only other values that a commit reads are keys, whose reads have that refusal.

**Test:** The case `null_check_exceeds_node`.

**Cost:** Such a read is started more than once. A commit that must check a row larger than the node gets `LimitExceeded`.
