# A delimited listing omitted `_deletions/`

**Found by:** a model testing the gateway.

**Symptom:** With `StartAfter` inside that directory, the common prefix was missing.

**Cause:** The directory's bare name stood in for its generated files, and sorts before such a key.

**Fix:** Such a listing enumerates the files. A continuation token, which is past the whole directory, still does not.

**Tests:** The case `listing_omits_deletions_prefix`.

**Cost:** That request reads the table's history.
