# A rebased commit made a table that Lance could not open

**Found by:** a model testing Lance clients.

**Symptom:** `table.commit` added a file of format 2.2 to a table of format 2.0, and pylance refused every
later version.

**Cause:** Lance sets a feature flag for mixed formats when it builds a manifest. A rebased commit keeps the
table's definition.

**Fix:** A generated manifest derives the flag from its fragments, which also repairs such tables.

**Tests:** The case `rebased_commit_makes_table_unreadable`.

**Cost:** None.
