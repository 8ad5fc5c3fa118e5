# Threads that shared a Lance 14 handle reverted an expired edit

**Found by:** a model reading the fix in `expired-column-update.md`. Another reproduced it.

**Symptom:** One thread edited from a version older than the retention while another appended with the same
credentials. A `merge_insert`, an `update` and a prepared edit reverted a later edit, and a `delete` removed its row.

**Cause:** The gateway forgot a listing that had passed a gap at the handle's next listing, so as not to refuse an
edit after `versions()`. The other thread's commit also cleared the record of the first one's upload.

**Fix:** No listing is forgotten. An edit that may follow one loses its version to a **barrier**: an empty version
whose transaction is a Merge to the same fragments and schema. Lance finds a retryable conflict, and redoes the edit
on the latest version. That is right whichever thread listed. If the barrier cannot be committed, the edit is refused.

| Failed attempt | Result |
|---|---|
| Report a lost race without committing a version | Lance 14 reads that version back, and calls the outcome unknown |
| Detect a stale client by its HEAD of the parent before the next attempt | An edit of whole fragments still landed |

A refresh of the credentials or a restart still [hid the gap](refreshed-old-lance-handle.md), and the Merge
[failed other commits](barrier-fails-appends.md). Both are fixed.

**Tests:** The case `shared_old_lance_handle_reverts_edit`.

**Cost:** On a table with an expired version, an edit of Lance 14 or older after `versions()` adds an empty version and
runs twice, and a prepared one gets a retryable conflict.
