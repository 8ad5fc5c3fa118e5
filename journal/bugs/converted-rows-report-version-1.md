# Registered and converted rows reported version 1

**Found by:** a model testing registered tables.

**Symptom:** `_row_created_at_version` and `_row_last_updated_at_version` were 1, so an incremental reader missed rows.

**Cause:** The conversion to stable row ids recorded no row versions, and Lance reads absent ones as 1.

**Fix:** A registration gives a fragment the first version that has it, and as its last update the version of its newest file. The fence holds the same values.
A new column [advances both](registered-backfill-locks-out-lance-14.md).
A later conversion records the version before it. Both can be too late, which makes a reader repeat a row, and never too early.

**Tests:** The case `registered_rows_report_version_1`, `test_registered_rows_have_the_versions_that_wrote_them` and `test_converted_rows_report_no_version_before_their_own`.

**Cost:** About 30 bytes for each fragment of the fence. Rows that 2dfe3a81 has converted keep their 1: nothing tells it from a true one, and a compaction
may have written it into a data file.
