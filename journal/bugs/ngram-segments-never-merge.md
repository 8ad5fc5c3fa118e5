# NGRAM segments never merge

**Symptom.** A model found it. Once a segment covered a removed fragment, every merge failed, and each build added a segment [`ngram_segments_never_merge`].

**Cause.** pylance 15 refuses that merge for this type.

**Fix.** The indexer [builds the merged segment from the rows](../stale-index-entries.md).

**Cost.** Such a merge tokenizes the rows again.
