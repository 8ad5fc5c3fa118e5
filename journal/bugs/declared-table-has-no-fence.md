# Lance committed straight in the directory of a declared table

**Found by:** a model reading the fence's design.

**Symptom:** `write_dataset` on the location of a declared table succeeded, and the table forked.

**Cause:** The first fence was the export of version 1, which a declared table lacks.

**Fix:** `declare` puts a placeholder at the key of version 1, if that is absent. It has a reader flag that no Lance knows, so
it never gives an empty answer for a version with rows. The export replaces it like any stale manifest, so a late PUT changes
nothing. The deregistration of a table without a version deletes it.

**Open:** A model testing the fix found that a table which 16d2364 declared gets no placeholder: only `declare` puts it. There was no time to
let the exporter do that. The case `declared_before_upgrade_has_no_fence` is an expected failure.

**Tests:** `test_declared_table_is_fenced_until_it_is_deregistered`. The test of the fork's report now deletes the placeholder first.

**Cost:** One PUT for `declare`. The first commit takes about six more store requests to replace the placeholder.
