# A late DELETE of a purge removed the next table's file

Found by a model testing late store requests. A backup was copied to a purged location and registered, and a
timed-out DELETE then removed its data file.

**Cause.** The catalog forgot the table while an attempt was in flight, and a registration did not check that
the files exist.

**Fix.** The location stays reserved for 30 s after an unanswered deletion, and after a change of leader
during a purge. A registration refuses a head that lacks a file. Pennon's manifests in a table that is left as
registered are deleted conditionally, because Lance reuses their keys. A condition would not protect the data
file: the backup has the same contents, and so on S3 the same ETag. A copy that is made while the location is
reserved can still lose a file, and is then refused.

**Tests.** `tests/cases/retention/late_deletion_removes_next_table.py`.

**Cost.** A registration lists `data/` and `_deletions/`.
