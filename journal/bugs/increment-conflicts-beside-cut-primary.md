# An increment got `Conflict` on a node that could not reach the primary

Found by a model that tested partial partitions. Case: `increment_conflicts_beside_cut_primary`.

## Cause

The node could neither forward the write nor lock its keys on the primary, whose queue then won every race. The last lost attempt was recorded as the write's rejection.

## Fix

A write that uses up its attempts without the primary's lock fails with `Unavailable`, so a repeat on another node lands. It also asks for that lock after each lost attempt, and not only once.

## Cost

None. The write still makes all its attempts first.

The first form of this fix also turned the `Conflict` of a table that is being deregistered into `OutcomeUnknown`, while its primary was dead.
`test_crash_in_a_deregistration_loses_nothing_and_the_table_thaws` showed that in CI. Now only a rejection that has a winner counts.
