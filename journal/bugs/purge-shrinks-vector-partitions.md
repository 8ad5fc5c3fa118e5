# A purge of a small table shrinks the partitions of a vector index

**Symptom.** A model found it. A default vector index that was purged at 2 rows had 4,096 partitions at 10,000 rows, instead of 2 [`purge_shrinks_vector_partitions`].

**Cause.** The rebuild passed the current count as `num_partitions`. Lance then records the mean size as `target_partition_size`, which every training keeps.

**Fix.** The rebuild passes the current count only if the index already records a size.

**Cost.** An index whose details have no size gets Lance's default count in a purge.
