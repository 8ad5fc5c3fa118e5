# An added FSST column blocked the writers that omit it

**Found by:** a model testing added columns.

**Symptom:** On format 2.0, every write that omitted the new column failed with a panic of Lance's encoder.

**Cause:** `add_columns` built an encoder but encoded no row, and that format's FSST encoder panics on a page of nulls.

**Fix:** It encodes one null row of columns that have encoding options, and refuses them if only the options make that fail.

**Tests:** The case `added_fsst_column_blocks_writers`.

**Cost:** None measured. A Lance client's own `add_columns` is not checked, and that client can drop the column again.
