# A primary without the store stalled its tables' compaction and export

**Found by:** a model checking a record of requests suspected it, and another reproduced it.

**Symptom:** During a cut of 170 s all 29 appends landed, but the table was neither compacted nor exported. `pennon status` listed the
failing compaction. Both resume after the cut, the export after a backoff of up to `export_interval_s`.

**Cause:** Only the primary runs these jobs, and placement does not know whether a node reaches the store.

Voters also counted such a node's heartbeats as contact, so a leader that reached no other cache node kept its role, and no write landed.

**Fix:** A node whose store requests go unanswered probes the store, and asks three peers to. If only a peer succeeds for 4 s, its load
report says so. Placement then treats it as unreachable, and the leader does not count its heartbeats. The peer's success tells this from
an outage of the store, in which moving tables would lose cached rows that nothing can reload. Draining the node at once was rejected:
a short cut would move all its data.

**Tests:** The cases `primary_without_store_stalls_export` and `leader_reaches_only_node_without_store`.

**Cost:** A field in the load report, a method between cache nodes, and a few reads a second from each node during an outage.
The probe is a read, so a node that can read the store but not write it stays primary.
