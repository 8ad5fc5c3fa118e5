# A rebased append omitted a non-nullable column

**Found by:** a model testing Lance clients.

**Symptom:** `table.commit` acknowledged a fragment that was written before a non-nullable column was added. Every scan, and each
fetch of its rows, then failed.

**Cause:** Lance checks new fragments in the client's commit, which `table.commit` replaces.

**Fix:** The server calls Lance's `validate_operation` and `validate_column_indices` on the new fragments of a rebased transaction, and
of a staged manifest other than an overwrite or restore. It already checked file formats, and it assigns fragment ids itself.

**Tests:** The case `rebased_append_omits_required_column`.

**Cost:** One more decoding of the schema for each Lance commit.
