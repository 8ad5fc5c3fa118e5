# A write by name landed in a renamed table

Found by a model testing the REST API.

**How it showed.** During the upload of an insert into `t`, that table was renamed and copied to a new `t`. The insert
got 200, and its row was only in the renamed table.

**Cause.** The name was resolved before the upload, and the commit had only the table id.

**Fix.** A commit from a request without `table_id` carries the name, and the leader checks it. The leader decides no
commit while a rename is in flight, so the check needs no field in the log. A check on the cache node would leave a
window between its read barrier and the commit.

**Tests.** The case `write_by_name_lands_in_renamed_table`, `commit_by_name_never_lands_after_a_rename`, and
`test_write_by_name_is_refused_if_its_table_is_renamed_during_the_upload`. They cover the check of the name.
None fails without the hold behind a rename in flight, whose window is one round of the log.

**Cost.** A rename holds all commits for one round of the log. A field in two messages between nodes.
