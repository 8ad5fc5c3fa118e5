# A vector index loses `num_partitions`

**Symptom.** A model found it. An index with 200 partitions that was created on an empty table got under 10 [`empty_table_index_loses_partition_count`]. One that was created on 1,000 rows kept partitions of 5 rows as it grew.

**Cause.** Lance records the mean size of the partitions, and trains again by that.

**Fix.** The worker adds the requested count to the runtime hints of the index's details, which Lance copies to later segments, and trains with it.

**Cost.** An index of 2dfe3a81 has no hint: create it again. A client's `optimize_indices(retrain=True)` drops the hint.
