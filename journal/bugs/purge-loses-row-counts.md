# The repeat of a write lost its row counts after a purge

Found by a model that tested the system.

**Symptom.** The repeat of a REST delete or merge had null counts once a purge had given up its version.

**Cause.** The counts came from the version's delta.

**Fix.** From cluster version 7 on, the purge keeps the number of deleted rows of each version in the conflict window, until that window has passed.

**Tests.** `test_repeated_write_keeps_its_row_counts_after_a_purge`.

**Cost.** 24 bytes for each such version, and one pass over their deltas when the purge commits.
