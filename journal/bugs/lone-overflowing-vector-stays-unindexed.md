# An overflowing vector that is alone in its fragment stays unindexed

**Symptom.** A model found it. `unindexed_row_count` stays 1, with no error. Other rows are indexed, and answers are right [`lone_overflowing_vector_stays_unindexed`].

**Cause.** The worker [hides such rows](large-value-stops-indexing.md) with `delete_rows`, which writes no deletion file if no row remains. It then omits the fragment, so no segment covers it.

**Open.** No fix was tried. The worker could write that deletion file itself, or add the fragment to the segment's coverage. Deleting or correcting the row ends it.
