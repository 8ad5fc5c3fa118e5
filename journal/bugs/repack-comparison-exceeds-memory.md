# The comparison of a repack exceeded `memory_bytes`

**Found by:** a model testing the fix in `compaction-plan-outlives-restore.md`.

**Symptom:** With 20,000 short values and then 250 of 1 MiB, a node of 256 MiB reached 588 MiB.

**Cause:** Each read was sized by the rows before it, and had no value limit.

**Fix:** A read whose values exceed its reservation is repeated with fewer rows. The same run then reached 228 MiB. The
[checks for nulls](null-check-exceeds-memory.md) had the same bug.

**Test:** The case `repack_comparison_exceeds_memory`.

**Cost:** Such a read is started more than once.

## A large dictionary made it read one row at a time

A model testing that fix repacked 30,000 rows with a dictionary of 30 MB in format 2.0. The dictionary alone exceeded the limit, so each read
had one row, and each commit failed after 100 s. A fragment's later reads now add to their limit what a read of one row has taken.

**Test:** The case `repack_of_dictionary_never_lands`.

**Cost:** As for a single row, that memory is not reserved. Each read still decodes the whole dictionary: the commit took 61 s at a load average of about 145.

**Still open:** A model testing that fix found that a repack of three dictionaries of 30 MB in format 2.0 still exceeds 100 s, at a load average of
60 to 146 on 32 cores (`repack_of_several_dictionaries_never_lands`). By reading, each read decodes every dictionary again. There was no time to try a fix.

**Superseded:** The comparison of values is removed, since [a recovery no longer reuses version numbers](../version-gaps.md).
