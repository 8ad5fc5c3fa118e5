# A stalled upsert reported another table's row counts

**Found.** A model testing the fix of [overlapping attempts](overlapping-attempts-span-overwrite.md) found it. An attempt got
the version that its repeat had committed to the name's next table, with 10 updated and -8 inserted rows.

**Cause.** `merge_insert` counted the rows of that version in the table that the attempt had resolved.

**Fix.** The attempt takes the table of its outcome. No other route uses its table after the outcome.

**Test.** The case `stalled_upsert_reports_other_tables_counts`.

**Cost.** None.
