# A Lance commit put a null in a non-nullable column

**Found by:** a model testing the clients.

**Symptom:** A fragment was written while a column was nullable, and committed after it had become non-nullable. Scans and
fetches of the row then failed.

**Cause:** Lance finds that conflict only in the transactions after the `read_version`, and the server compared no values.

**Fix:** If a new data file does not itself declare a required field non-nullable, the server reads that column and refuses a
null. Comparing only the schemas would refuse a valid compaction or backfill. Legacy files are not checked.

A model testing that fix found three gaps. A file's fields were matched by name, which a rename defeats: they are now matched
by id, and a file with other ids is read. Deleted rows were skipped, but Lance decodes them. A prepared Project could make a
field non-nullable: the server now reads that column in the newest 256 fragments, up to 1 GiB of files. Older ones are not
read, since the check of a large table would outlast the client's timeout.

**Tests:** The cases `rebased_append_has_null_in_required_column` and `null_passes_required_column_check`, and
`test_file_from_before_a_column_became_required_lands_only_without_nulls`.

**Cost:** Such a commit reads those columns of its new files. Not measured.
