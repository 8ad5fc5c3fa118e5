# Lance committed straight in the directory of a declared table

**Found by:** a model reading the fence's design.

**Symptom:** `write_dataset` on the location of a declared table succeeded, and the table forked.

**Cause:** The first fence was the export of version 1, which a declared table lacks.

**Fix:** `declare` puts a placeholder at the key of version 1, if that is absent. It has a reader flag that no Lance knows, so
it never gives an empty answer for a version with rows. The export replaces it like any stale manifest, so a late PUT changes
nothing. The deregistration of a table without a version deletes it.

A model testing the fix found that a table which 16d2364 declared got no placeholder. Each export of a table without a version now
puts a missing one. That PUT can follow a deregistration, so its sender deletes it again if the table has gone, and the catalog looks
once more before it forgets the table.

**Tests:** `test_declared_table_is_fenced_until_it_is_deregistered`. `declared_before_upgrade_has_no_fence`.
`test_late_placeholder_of_a_deregistered_table_is_deleted`. The test of the fork's report pauses the node, and deletes the placeholder first.

**Cost:** One PUT and one catalog query for `declare`. The first commit takes about six more store requests to replace the placeholder.
