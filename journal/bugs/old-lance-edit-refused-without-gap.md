# An edit of Lance 14 is refused although no later version has expired (open)

**Found by:** a model testing the fix in `expired-column-update.md`, which introduced it.

**Symptom:** On a table with an expired version, a valid edit of pylance 14 gets a 400, which Lance reports as an
unknown outcome. Nothing is committed. Either the handle's own version is the newest expired one, or the handle
called `versions()` between the upload of the edit and its commit.

**Cause:** The gateway infers that an edit read a version before a gap from a request for the page after that gap.
Both handles send that request too.

**Fix:** None was built. The listing of a handle at the newest expired version equals that of an older handle, whose
edit can revert an expired one. Forgetting the listing of `versions()` would also forget that of another thread's
commit. Undoing the check would bring back lost edits.

**Workaround:** Call `checkout_latest()` and repeat the edit, or commit the prepared transaction through a new handle.

**Tests:** The case `old_lance_edit_refused_without_gap`, an expected failure.
