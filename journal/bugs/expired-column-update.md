# An edit or an index of Lance 14 missed an expired column update

**Found by:** a model testing the fix in `expired-schema-change.md`.

**Symptom:** From a pylance 14 handle older than the retention, a `merge_insert` of one column and an `update` of
a whole fragment reverted a later edit, and a `delete` removed a row that no longer matched. An index committed
with the old values, so a filter missed the row.

**Cause:** Lance 14 ignores a gap in the listing of versions. The server's check covered a list of operations, and
took an Update's read version from its deletion files, since Lance overwrites the transaction's.

**Fix:** Every operation but an append, overwrite, restore, reservation of ids or change of configuration depends
on all versions after the one that it read. Lance 15 checks an edit and an index itself. For an Update or a Delete
of an earlier release, the listing shows the read version: its page ends at the first gap, a client asks for the
next page only if it has read an older version, and it then stages the version after the listing's newest. That
manifest is refused, also if it has lost its race. So is one whose handle has not listed, as after a refresh of
its credentials, if any version has expired.

| Option | Result |
|---|---|
| Compare the files of the edited fragments | Not built. Lance drops a file whose columns are all replaced, and names only the id of a removed fragment |
| List a version in the gap that makes Lance conflict | Not built. `versions()` sends the same request |
| Refuse every such edit of Lance 14 once a version has expired | Not built. A fresh handle would be refused for good |

The gateway forgot a listing at the handle's next one, which lost edits of threads. `shared-old-lance-handle.md`
replaces that rule and the refusal.

**Tests:** The cases `expired_column_update_is_reverted` and `index_misses_expired_column_update`.

**Cost:** A complete listing of a table with expired versions takes one more page. An index build of Lance 14
must end within the retention if others commit meanwhile.
