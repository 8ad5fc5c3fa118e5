# Lance appends stop compaction

Case: `compaction/lance_appends_stop_compaction.py`, an expected failure. A model found it.

**Symptom.** A table with a vector index took about 90 native commits a second, and one pylance append every 5 s. It reached 1,500 to 2,000 fragments, against at most 130 with native appends. The peak depends on timing.

**Cause, by reading.** While Lance clients write, `jobs/compaction/mod.rs` in `pennon-server` requires 128 sources in one plan, not in the table. A plan has only fragments of the same index coverage, and each index build starts a new group. Only the first plan is considered, so one small group blocks the later ones.

**Open.** No fix was tried, for lack of time.
