# A late placeholder stayed in a deregistered table that had versions

**Found by:** a model following up a lead on [the placeholder](declared-table-has-no-fence.md).

**Symptom:** pylance created a table and appended to it, and the table was deregistered. The store then applied the first PUT of the
placeholder. The directory kept a manifest of version 1 with a flag that no Lance knows. No row was lost.

**Cause:** The deregistration deletes the export that occupied the key, and cleanup looked for a placeholder only in a table without a version.

**Fix:** Cleanup checks version 1 of every deregistered table, last when it forgets the table, twice `transaction_lifetime_s` later.

**Test:** `test_late_placeholder_below_the_head_of_a_deregistered_table_is_deleted`.

**Cost:** Cleanup reads that manifest twice for each deregistration.
