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

**An archive of format 3** has no trace of a vacant name either (`restore_of_format_3_forgets_rename`). The same rule now follows its
restore, and the upgrade of a catalog that 16d2364 restored (`upgrade_of_restored_catalog_forgets_rename`), that has a table of format 1,
or whose record overflowed. On those clusters, a pinned read of any name that is taken afterwards needs `table_id`. Reading the older
trailers would refuse less, but cleanup deletes them, and none shows a name that lasted less than one archive interval.

**A reuse without a trace** (`unrecorded_reuse_precedes_upgrade`). No state shows a reuse that was complete before the upgrade, and a
catalog that 16d2364 upgraded has no trace of format 2. So none of those guesses could be right. Since format 6 the record has one flag, `is_complete`,
and without it every pinned read, and every write that depends on a read, needs `table_id`. Older snapshots and archives decode without the flag.
The upgrade sets it only for a catalog that was created in format 5 and never restored, so those users' programs keep working. The range of forgotten
transaction ids tells such a catalog: the upgrade to format 5 started it at time 0.

The guesses from an old archive are deleted. Those of the upgrades to formats 3 to 5 no longer decide an answer, but still run in the replay of old
entries: each change that they made advanced `metadata_version`, on which a voter with a later snapshot and the archive must agree.
