# A null struct stopped native writes and compaction in format 2.0

**Found.** A model testing the clients found it. After pylance added a struct column, native writes that
omitted it were refused, and every compaction failed.

**Cause.** Pennon wrote every field to every file, and format 2.0 has no validity for structs.

**Fix.** A file omits a field whose nulls it cannot store, as Lance's own append does. A write is split
into runs of rows with the same null structs, and compaction groups fragments by them. Sorting the rows
would need fewer files, but a commit's row ids are in input order. A struct of nulls would be another
value, and a file in format 2.1 would lock out the table's old readers.

**Tests.** `cases/rows/null_struct_column_stops_format_2_0_table.py` and `test_stored_rows.py`.

**Cost.** The first fetch of such a file misses the cache. More than 1,024 runs in one file's rows are
refused.
