# Cleanup trusted modification times after a copy of the bucket

Found by a model testing the operator's tools. After a migration to another store, cleanup deleted files from
before a registration, and files of a tagged version of a restored table.

**Cause.** A copy resets modification times. They decided which files precede a registration, and which deltas
the search for orphans read.

**Fix.** If the manifests below the fence are newer than the registration, every object counts as older,
except a file whose name shows that Pennon uploaded it later. The search for orphans also reads the retained
deltas from before a restore.

My first fix missed the purge of a dropped table, which a model testing it found.

**Tests.** The three `*bucket_copy_*.py` in `tests/cases/loss`.

**Cost.** One listing for each check of a registered table. In a copied bucket, the orphans of a registered
table are never deleted. That remains: it costs storage, and nothing else tells an orphan from a user's file.

**Format version 1** recorded no fence version, so its tables were not covered at first. Their oldest manifest now shows the copy.
The test is `test_copy_of_the_bucket_keeps_the_other_files_of_a_registered_table`.
