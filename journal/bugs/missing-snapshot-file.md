# A leader whose snapshot file was missing never served a replaced voter

**Found by:** a model testing the operator's tools.

**Symptom:** After the file had disappeared from a running leader's disk, an emptied follower stayed behind, and nothing was logged.

**Cause:** The leader took every missing file for one that a newer snapshot had replaced, and tried again.

**Fix:** A missing current snapshot is a failure of the disk, as a corrupt one is. The leader exits, and another voter sends its own.

**Test:** The case `missing_snapshot_stalls_replaced_voter`.

**Cost:** None.
