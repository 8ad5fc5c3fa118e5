# `pennon status` counted copies that held no rows

**Found.** A model testing the system found it. `status` counted no uncached table while second copies were empty, and a zone's loss then read the store.

**Cause.** It checked only that a node was listed. The planner also took evicted pages for present, so it saw a node as just full however much it lacked.

**Fix.** A replica that stays behind a complete one warms again or leaves, `status` counts only complete copies, and the gaps in second copies count as a node's overhead: see [copies.md](../copies.md).

**Tests.** `status_counts_empty_copies.py` in `cases`, and the model's checker "a copy counts for what it holds".

**Cost.** Up to 64 lookups for each shard every 4 s. A table that nobody has read since the caches were lost now counts as uncached. A gap takes 6 to 22 s to change the placement.
