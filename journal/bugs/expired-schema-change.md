# A commit undid a schema change that had expired

**Found by:** a model testing Lance clients.

**Symptom:** A pylance 14 compaction, update or column change from a handle older than the retention erased a
newer column. An index of a dropped column made filtered scans fail, also from pylance 15.

**Cause:** Lance finds these conflicts in the later transactions, which were gone.

**Fix:** Such a commit is refused unless every version after its read version is retained. For an Update that
version is in its deletion files, and one that lacks a column of the rows that it replaces needs the whole
history. [Any other Update](expired-column-update.md) is judged by its listing. A new index
must name fields of the schema, and a new file must not hold a column under the id that it had before a cast.

**Tests:** The cases `expired_schema_change_loses_column` and `index_of_removed_field_breaks_table`, and
`tests/test_stale_lance_handles.py`.

**Cost:** One catalog query for such a commit if others have landed since its read version. Not measured.
