# A slow overwrite loses a retention and a primary key

**Found by:** a model testing concurrent creates.

**Symptom:** During the upload of `create?mode=overwrite`, the table's retention is raised, or a table with a primary key takes
the name. The new table has neither: versions expire early, and a repeated key lands.

**Cause:** Both were read before the upload, and `PublishTable` compared neither.

**Fix:** The leader compares the two tables before it logs `PublishTable`, under a lock that excludes commands on names and
retentions. It logs a `SetRetention` first if the request named none, and a `Conflict` instead if a keyless table has the
key's column. The state machine is unchanged, so earlier logs replay as before. The leader cannot tell an inherited key from a
requested one, so the cache node checks an inherited key again after the upload.

**Cost:** The last step of overwrites takes one log round trip each, across the cluster. An overwrite that inherits a key passes one more read barrier.

**Remains:** A change from one key column to another between the node's check and the publication, and a key from a Lance commit
that is in flight during the leader's check, are missed. Neither was reproduced. Closing them takes a field in `PublishTable` and a check in the
state machine, which changes the log format. A retention that is lowered, or a key that is removed, during the upload is still inherited.

**Test:** The case `slow_overwrite_loses_retention_and_key`.
