# A slow overwrite loses a retention and a primary key

**Found by:** a model testing concurrent creates.

**Symptom:** During the upload of `create?mode=overwrite`, the table's retention is raised, or a table with a primary key takes
the name. The new table has neither: versions expire early, and a repeated key lands.

**Cause:** Both were read before the upload, and `PublishTable` compared neither.

**Fix:** The log record of `PublishTable` says what the request left open (`Inheritance`). The state machine derives the retention and the
properties from the table that it replaces, and refuses a staged table whose key is not the one that it would inherit. The field is
beside the command, not in it, so a create has the same digest before and after the upgrade. Earlier records lack it, and replay as before.

**Cost:** An overwrite that inherited a key gets `Conflict` if the keyed table is dropped during its upload.

**What failed:** The first fix held one lock from that check until the command was applied. A model testing it let 300 jobs overwrite their own
tables, with syncs of 20 ms: 108 succeeded and 878 timed out, against 6,608 and none before, and creates failed afterwards too. A lock for each name would
queue the overwrites of one name in the same way, so the lock is removed (`concurrent_overwrites_stop_all_creates`).

The second fix compared the tables in the leader, before it logged the command, and in the cache node after the upload. Both missed a change
that was in flight, and neither looked at properties or at a lowered retention.

**Test:** The cases `slow_overwrite_loses_retention_and_key`, `simultaneous_overwrite_drops_key`, `simultaneous_overwrite_reverts_key`,
`overwrite_misses_key_of_lance_commit` and `slow_create_misses_declaration`.
