# A listing omitted the deletion files of renumbered fragments

**Found by:** a model testing Lance clients.

**Symptom:** A copy of every listed key could not be read.

**Cause:** The listing looked only at the fragments that a delta added or deleted from.

**Fix:** It uses `Delta::iter_touched_fragment_ids`, which includes moves.

**Tests:** The case `listing_omits_renumbered_deletion_files`.

**Cost:** None.
