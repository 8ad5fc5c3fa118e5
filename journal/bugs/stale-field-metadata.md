# A stale handle made another column the primary key

**Found by:** a model testing the life cycle of tables.

**Symptom:** After an overwrite that reordered the columns had expired, `update_field_metadata` of an older handle changed the wrong column.

**Cause:** An UpdateConfig names fields by id, and was exempt from the check for expired versions.

**Fix:** It is exempt only if it leaves the schema unchanged.

**Test:** The case `stale_handle_declares_other_column_as_key`.

**Cost:** A handle that is older than an expired version must be opened again before it changes the metadata of the schema or of a field.
