# A Lance session applied another table's deletions

**Found by:** a model testing Lance clients.

**Symptom:** After `pennon restore`, or a rebuild and a second registration, a client with a `Session` omitted
a live row, and its delete removed that row for good.

**Cause:** Lance caches a deletion file by location, fragment, version and id, and all generated files had one
id.

**Fix:** The id is a hash of the table id. The old constant is still recognized. A hash of the offsets would
need no table id, but would read every bitmap for each manifest.

**Tests:** The cases `lance_session_keeps_lost_deletions` and `session_keeps_rebuilt_tables_deletions`.

**Cost:** Generated manifests change, so cached ones are not reused. `force-admit` keeps table ids, so a
session that read a lost version must still be closed.
