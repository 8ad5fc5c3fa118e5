# The barrier of a Lance 14 edit failed unrelated commits

**Found by:** a model testing the fix in `shared-old-lance-handle.md`, which introduced it.

**Symptom:** Appends, edits and compactions of other handles that began before a barrier got a conflict.

**Cause:** The barrier was a Merge, which in Lance conflicts with all of them.

**Fix:** It is a Delete that names one fragment of the edit with other files, so it conflicts only with commits that also
touch that fragment. For a `merge_insert` that only inserts keys it is an empty Append. An edit with neither gets none, as
in Lance 15. A Rewrite would also have failed index builds. It is used only if the head lacks the fragment: a model
testing this fix found that Lance then ignores the Delete. In 24 builds of BTREE, text and vector indexes by pylance 14 and 15
across such a Rewrite, those that had read the fragment conflicted, and the others landed and answered correctly.

The barrier now follows the head, so an edit that has lost its race is redone and not refused. A handle's retained barrier
shows that its next edit of that fragment read a later version, so a thread that polls `versions()` no longer starves it.

**Tests:** The cases `conflict_commit_fails_unrelated_append`, `conflict_commit_misses_edit_of_compacted_fragment` and `shared_old_lance_handle_reverts_edit`.

**Cost:** None. An edit whose attempts each take longer than the retention, beside other writers, still never lands.
