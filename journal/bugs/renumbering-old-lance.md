# A renumbering gives pylance 10 the row id of another row (open)

**Found by:** a model testing Lance clients.

**Symptom:** A session that outlived a cycle of fragment ids returned one row's `_rowid` for another, and a
delete by that id removed the wrong row. pylance 11, 12, 13 and 15 pass.

**Cause:** The release evidently caches a fragment's row ids by its id alone.

**Fix:** None. A reader flag that Lance 10 does not know was tried on renumbered versions. It refused new
sessions, which are safe, but `checkout_latest` of an open session accepted the version. It was removed.

**Tests:** The case `renumbering_confuses_old_lance_session`, an expected failure.

**Cost:** None.
