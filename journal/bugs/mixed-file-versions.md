# A rebased commit made a table that Lance could not open

**Found by:** a model testing Lance clients.

**Symptom:** `table.commit` added a file of format 2.2 to a table of format 2.0, and pylance refused every
later version.

**Cause:** Lance sets a feature flag for mixed formats when it builds a manifest. A rebased commit keeps the
table's definition.

**Fix:** A generated manifest derives the flag from its fragments, which also repairs such tables.
The newest export of an earlier release gets the flag together with its fence.

**Tests:** The cases `rebased_commit_makes_table_unreadable` and `old_export_of_mixed_formats_is_unreadable`.

**Cost:** None.
