# Cleanup deleted the export of a restored table

Found by a model testing the operator's tools. With a short retention, plain Lance could not read a table
between a restore and its next export.

**Cause.** The archive does not record a table's export.

**Fix.** While a table has no recorded export, cleanup keeps the data, deletion and index files of the newest
manifest in its directory. Archiving the record would not do: an export can follow the last archive.

**Tests.** `tests/cases/recovery/restore_unprotects_export.py`.

**Cost.** One listing and one GET for each check of such a table.
