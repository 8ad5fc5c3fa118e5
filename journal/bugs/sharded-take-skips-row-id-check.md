# A sharded take returned the row of a reused id

**Found by:** a model reading the client.

**Symptom:** A take without a version returned another row for an id below `pennon.reused_row_id_end`, where a table of one shard refuses it.

**Cause:** Nodes check that only in a request that is not pinned, and the client pinned all groups but its first.

**Fix:** The group with the lowest row id goes first. That needs no new message, so it also holds with nodes of the previous release. The only other
difference of an unpinned fetch is its barrier, which the first group passes.

**Tests:** The case `sharded_take_returns_row_of_reused_id`.

**Cost:** One pass over the row ids of a sharded take. A client of 2dfe3a81 keeps the bug: its pinned requests equal those of a snapshot, which are valid.
