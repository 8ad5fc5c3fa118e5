# A stale append filled another column

**Found by:** a model testing Lance clients.

**Symptom:** A column was dropped and compacted away, and a new one got its field id. An append from an older
handle put the dropped column's values into the new one, or made the head unreadable.

**Cause:** Lance matches a file's columns by field id, and nothing compared a new file's own schema with the
table's.

**Fix:** Each field that a new fragment's file claims must be in the file's schema, with the table's id,
parent and type, and its current or a former name. A first fix ignored the ids, and so accepted the name of
any other field. A [later fix](stale-append-column-mapping.md) covers mapped and legacy files. The definition records
former names, so that an append still lands after a rename. Lance's flag for ids that are never reused would
lock out older clients.

**Tests:** The cases `stale_append_fills_reused_field_id` and `stale_append_passes_field_name_check`, and
`tests/test_stale_lance_handles.py`.

**Cost:** A field in catalog format 4, and three cached reads for each new file. A file from before a rename
that preceded the upgrade or the registered versions is refused.
