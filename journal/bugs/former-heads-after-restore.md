# A pinned REST take read another table after a restore or an upgrade

Found by a model reading [the first fix](pinned-take-reads-next-table.md).

| Cause | Fix | Test |
|---|---|---|
| The archive lacked the versions with which tables had left their names | The trailer holds them, and a restore maps them to the new table ids | `pinned_take_reads_next_table_after_restore` |
| The upgrade started with an empty record | It takes each name that format 3 shows as reused. The bound is the head of the earlier table if the catalog still holds it and it was the only one, and otherwise every version. The restore of an old archive uses its dropped tables and its flags | `upgrade_bounds_the_versions_of_each_name_that_format_version_3_shows_as_reused` |
| An evicted name was trusted | The highest evicted version bounds every name without an entry | `evicted_name_keeps_a_bound` |

**Cost.** Up to about 4 MB in a trailer, when a name has changed or with a directory. After the upgrade, pinned reads of
a name that was reused twice, or whose earlier table is purged, always need `table_id`.

**Formats 1 and 2** kept no trace of a rename or a purge (`rename_before_format_3_is_forgotten`). Refusing every name broke
all pinned reads in `tests/test_releases.py`. So the upgrade, and a restore from those formats, records which table has which
name, and a pinned read of any other pair needs `table_id`, as every write with a base version there already did.

**Still open** (`restore_of_format_3_forgets_rename`). An archive of format 3 has no trace of a vacant name, a catalog that
16d2364 upgraded has none of format 2, and no state shows a reuse that was complete under format 2. Each looks like a state in
which the name was never used. A refusal there would hit every pinned read that the docs of 16d2364 allow.
