# Nothing showed the new id of a dropped table

Found by a model testing forced admissions.

**Symptom.** After a restore or a forced admission, `undrop --table-id` got `TableNotFound`. Only the last table of a name could be named.

**Cause.** Dropped tables get new ids too, and no command lists them.

**Fix.** The error lists the ids and locations of up to 20 tables of that name which the key may undrop. A location has its table's
first id, so a match comes first. The old id is still refused, as everywhere else.

**Test.** The case `undrop_by_id_after_restore`.

**Cost.** About 1 KB in the stored outcome of such a failure, with default locations.
