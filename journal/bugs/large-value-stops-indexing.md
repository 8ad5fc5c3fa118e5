# One large vector stops an index

**Symptom.** A model found it. An element of 3e20 failed every later build with "null partition ID" [`large_value_stops_indexing`]. Five IVF types fail so under L2, in appends and in training, and none under cosine or dot.

**Cause.** All its distances to the centroids are infinite, so Lance assigns no partition.

**Fix.** After that error the worker finds those rows, and repeats the step on a private manifest in which they are deleted. They get no entry, as vectors with an infinite element do.
Leaving their fragments unindexed was the alternative: every search would scan those, and compaction would add new rows to them.

**Cost.** A build that meets such a row reads its vectors up to three times. A fragment with no other row stays unindexed until it is compacted.
