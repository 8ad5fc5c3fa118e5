# An append without keys ignored its base version

**Found by:** a model testing native writes.

**Symptom:** After a rename and a new column of the old name, an append with an older base version stored its values in the new column.

**Cause:** The conflict check passes a write without keys and row ids. The leader compares the write's schema hash with the head's, but the node took that hash from its own head.

**Fix:** Before it converts the rows, the node compares the schema of the base version with the one that it uses. The leader's comparison covers later changes.

A model then found that the comparison of schema hashes also refused an append after a change of schema or field metadata alone. The node now compares the fields without their metadata.
The conflict's `winning_version` is the node's head, which may be later than the change.

**Tests:** The cases `keyless_append_ignores_base_version` and `keyless_append_conflicts_with_metadata`.

**Cost:** A query of the catalog if the node no longer holds the base version. If that version has expired, the append gets `Expired`.
