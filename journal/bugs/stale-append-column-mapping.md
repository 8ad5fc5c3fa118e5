# A stale append of a mapped or legacy file filled another column

**Found by:** a model reading the check of new files.

**Symptom:** After a drop and a reuse of the field id, such an append stored one column's values in another.

**Cause:** The check skipped legacy files. For a file whose ids were not the table's, it accepted a name anywhere in the file. The checks of casts and of nulls
also trusted ids that only looked like the table's.

**Fix:** All three checks follow the mapping that Lance's reader uses: the column indexes, or the offset into a legacy page table. Each field and its ancestors
must have the names and types of the file's fields there. A legacy file's schema comes from the manifest inside it.

**Tests:** The cases `stale_legacy_append_fills_other_column` and `stale_mapped_append_fills_other_column`, and the last two tests of `tests/test_stale_lance_handles.py`.

**Cost:** Five cached reads for each new legacy file. A file that is mapped to a column of another name is refused.
