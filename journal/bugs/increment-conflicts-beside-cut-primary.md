# An increment got `Conflict` on a node that could not reach the primary

Found by a model that tested partial partitions. Case: `increment_conflicts_beside_cut_primary`.

## Cause

The node could neither forward the write nor lock its keys on the primary, whose queue then won every race. The last lost attempt was recorded as the write's rejection.

## Fix

A write that uses up its attempts without the primary's lock fails with `Unavailable`, so a repeat on another node lands. It also asks for that lock after each lost attempt, and not only once.

## Cost

None. The write still makes all its attempts first.
