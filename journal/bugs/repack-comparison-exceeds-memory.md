# The comparison of a repack exceeded `memory_bytes`

**Found by:** a model testing the fix in `compaction-plan-outlives-restore.md`.

**Symptom:** With 20,000 short values and then 250 of 1 MiB, a node of 256 MiB reached 588 MiB.

**Cause:** Each read was sized by the rows before it, and had no value limit.

**Fix:** A read whose values exceed its reservation is repeated with fewer rows. The same run then reached 228 MiB. The
[checks for nulls](null-check-exceeds-memory.md) had the same bug.

**Test:** The case `repack_comparison_exceeds_memory`.

**Cost:** Such a read is started more than once.
