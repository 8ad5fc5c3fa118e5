# `optimize_indices` was refused after a renumbering

**Found by:** a model testing Lance clients.

**Symptom:** Every merge into an index that had outlived a renumbering failed.

**Cause:** The check took `dataset_version` as the start of the build, and a merged segment inherits it from
its oldest source.

**Failed attempt:** 3bc3539 used the transaction's read version for a segment with the name and version of a kept
one. A model testing that change committed such a segment from before the renumbering. It covered a recycled
fragment id, so a search missed the rows of the new fragment.

**Fix:** A manifest gives a kept segment the version of the renumbering, which a merged segment then inherits. The
check has no exception.

**Tests:** The cases `renumbering_blocks_optimize_indices` and `index_segment_predates_renumbering`.

**Cost:** None.
