# A cold merge that outlasted the conflict window was repeated for ever

**Found by:** a model testing the system.

**Symptom:** Thousands of small upserts were never compacted after a node's restart, and the node kept reading them from the store.

**Cause:** A merge reads rows in the order of their ids, so it reads a source again for each row once its buffer is full. The leader
refused the late output as `Expired`, and the planner chose the same sources again.

**Fix:** After that refusal, the table's merges take at most a quarter as many sources, and at least two, until it has nothing left to merge.
That also covers other causes of a slow merge, and a smaller merge is more likely to fit its buffer.

A model testing that fix paused a node during a merge of one source. The limit fell to two, and a table with 185 commits a second had
8,833 fragments a minute later. Each success now doubles the limit, up to 128.

**Tests:** The cases `cold_merge_outlasts_conflict_window` and `expired_merge_throttles_compaction`.

**Cost:** The first attempt is still wasted, and the smaller outputs may be merged once more.
