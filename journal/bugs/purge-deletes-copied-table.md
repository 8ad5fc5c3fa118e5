# A purge deleted a table that was moved to its location

Found by a model testing the operator's tools. A deregistered table was moved to the location of a dropped,
registered one, and the purge deleted it.

**Cause.** The purge spared later files, except manifests and data files that Pennon had written, for
whichever table.

**Fix.** A manifest that is newer than the drop stops the purge, as a fork does. A data file counts as
Pennon's by its name only if it was uploaded while this table was registered.

**Tests.** `tests/cases/retention/drop_deletes_copied_table.py`.

**Cost.** If an export lands minutes after the drop of a registered table, its files are kept.
