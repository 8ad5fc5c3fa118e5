# `to_lance()` chose a primary that could not reach the store

**Found by:** a model testing partitions.

**Symptom:** Scans and commits of each new dataset hung for as long as the partition lasted.

**Cause:** The client ranked the nodes only by pings and placement.

**Fix:** It asks the best node whether its store requests fail, and if so up to eight others. A node whose last read was not
answered starts another, so that it notices the end of the outage. A probe for every question would add a store round trip to each `to_lance()`.

**Test:** The case `to_lance_keeps_primary_without_store`.

**Cost:** One more request in `describe()` and `to_lance()`. A node that has sent the store nothing since the cut is still
chosen until one of its requests fails.

**Regression:** A model testing the fix found that such a node was also preferred to the warm replicas when all nodes lacked the store
(`to_lance_leaves_warm_node_in_store_outage`). The client now leaves the best node only for one whose new read the store answers
(`ProbeStoreLink`). That costs up to eight reads for each call during the best node's outage, and up to 10 s
in the first 10 s of unanswered reads of another node. A limit of 2 s took a slow store for an outage (`to_lance_picks_cut_node_when_store_is_slow`).
Each probe was also cancelled at that limit, so an idle node never saw the slow answer. The read now continues.
