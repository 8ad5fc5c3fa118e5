# A primary without the store stalled its tables' compaction and export

**Found by:** a model checking a record of requests suspected it, and another reproduced it.

**Symptom:** During a cut of 170 s all 29 appends landed, but the table was neither compacted nor exported. `pennon status` listed the
failing compaction. Both resume after the cut, the export after a backoff of up to `export_interval_s`.

**Cause:** Only the primary runs these jobs, and placement does not know whether a node reaches the store.

Voters also counted such a node's heartbeats as contact, so a leader that reached no other cache node kept its role, and no write landed.

**Fix of the writes:** A node whose store requests go unanswered probes the store, and asks three peers to. If only peers succeed for 4 s,
its load report says so, and the leader does not count its heartbeats.

**Test:** The case `leader_reaches_only_node_without_store`.

**Cost:** A field in the load report, a method between cache nodes, and a few reads a second from each node during an outage.

**Fix of the jobs:** Giving the tables other primaries [lost cached rows](store-partition-moves-cached-tables.md) and was undone. The node
now reports its loss to every peer, which remembers it for 15 s. A shard's jobs run on its first replica with the store, or else on every node
that has the table open, as the one that took its writes does. Two exports or merges of one table were safe already, so the owner needs no consensus
and no stored field. The test is `primary_without_store_stalls_export`.

**A later fault of that fix:**

- A model testing the fix suspected that the leadership can alternate, and another reproduced it: 18 transfers in 20 s
  (`nodes_without_store_alternate_leader`). A follower counts the searches of such a node, though a leader ignores its heartbeats. It needs two
  such nodes at different voters, and no node with the store at either, so no write could land anyway. Ignoring the searches too
  was rejected: a leader that no node reaches would keep its role, and `latest` reads would stop. Voters now record both kinds of contact, and one without the store counts only against a leader that has neither. That fixed it.
