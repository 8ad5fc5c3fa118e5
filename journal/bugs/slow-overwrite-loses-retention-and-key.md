# A slow overwrite loses a retention and a primary key

**Found by:** a model testing concurrent creates.

**Symptom:** During the upload of `create?mode=overwrite`, the table's retention is raised, or a table with a primary key takes
the name. The new table has neither: versions expire early, and a repeated key lands.

**Cause:** Both were read before the upload, and `PublishTable` compared neither.

**Fix:** The leader compares the two tables before it logs `PublishTable`.
It logs a `SetRetention` first if the request named none, and a `Conflict` instead if a keyless table has the
key's column. The state machine is unchanged, so earlier logs replay as before. The leader cannot tell an inherited key from a
requested one, so the cache node checks an inherited key again after the upload.

**Cost:** An overwrite that inherits a key passes one more read barrier.

**What failed:** The first fix held one lock from that check until the command was applied. A model testing it let 300 jobs overwrite their own
tables, with syncs of 20 ms: 108 succeeded and 878 timed out, against 6,608 and none before, and creates failed afterwards too. A lock for each name would
queue the overwrites of one name in the same way, so the lock is removed (`concurrent_overwrites_stop_all_creates`).

**Remains:** A change that is in flight during the leader's check is missed (`simultaneous_overwrite_drops_key`, `overwrite_misses_key_of_lance_commit`),
and so is a change from one key column to another after the node's check (`simultaneous_overwrite_reverts_key`). Closing them takes a field in `PublishTable` and a check in the
state machine, which changes the log format. A retention that is lowered, or a key that is removed, during the upload is still inherited.

**Test:** The case `slow_overwrite_loses_retention_and_key`.
