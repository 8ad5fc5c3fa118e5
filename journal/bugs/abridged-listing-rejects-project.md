# An abridged listing made Lance refuse the drop of a column

**Found by:** a model testing the null columns of a6423fd, which were committed as a Project. That change is
reverted, and a null column [conflicts with any row write](null-column-beside-writers.md) again. A drop or a rename
is still a Project.

**Symptom:** `drop_columns` lost its race, fell over 256 versions behind, and raised a retryable conflict.

**Cause:** The listing of its second attempt was abridged, and Lance 15 refuses a Project after any gap.

**Fix:** A commit that has uploaded no file gets a complete listing of up to 8,192 versions.

**Tests:** `test_column_is_dropped_after_a_race_with_many_appends`.

**Cost:** Such a commit, also of a configuration or of fragments that other handles wrote, can hold the commit
lock for its whole limit.
