# A null struct in format 2.0 stops pylance's rewrites

**Found.** A model testing the clients found it. After a native append omitted a struct column,
pylance's `compact_files`, and an `update` of that row, failed.

**Cause.** Lance reads the omitted field as null, and its writer of format 2.0 refuses a null struct.
Plain Lance fails in the same way after its own append without the column.

**Fix.** None: no file can make that writer accept the row. Refusing the append would break the rule
that an omitted column is null, and a struct of nulls is another value. Native updates and Pennon's
compaction work, and giving the rows a struct restores pylance's.

**Tests.** `cases/lance/null_struct_blocks_lance_edits.py`, an expected failure.

**Cost.** None.
