# A node's loss of the store moved cached tables to cold nodes

**Found by:** a model testing [an unreleased fix](primary-without-store-stalls-jobs.md).

**Symptom:** With no room for two copies, takes of cached rows missed while one node was cut off from the store. If the whole store
failed, and one node lost it a few seconds earlier, they waited for the end of the outage.

**Cause:** Placement treated the node as unreachable, so nodes without the rows, or room for them, became primaries, and the warm copies
were dropped. One successful probe by a peer was enough for that.

**Fix:** Placement ignores links to the store again. A node reports a partition only after peers' successes that are 4 s apart.

**Tests:** The cases `store_outage_moves_cached_tables` and `node_without_store_loses_warm_cache`.

**Cost:** The compaction and export of that node's tables again wait for its link.
