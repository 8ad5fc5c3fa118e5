# One row or one encoding option stopped a table's compaction

**Found.** A model testing the clients found it. A row with 70,000 empty lists, or the compression
`gzip`, made every merge fail, and the fragments grew without limit.

**Cause.** Lance encodes a page of equal values without the checks that a mixed page gets. Each retry
planned the same sources.

**Fix.** A merge that Lance cannot encode is repeated without the user's encoding options, and then in
halves. A source that is left alone is excluded until its rows or the schema change. A new table refuses
an unknown compression. Forcing the full-zip layout did not help: Lance ignores it for dictionaries.

**Tests.** `one_row_stops_compaction` and `uncompactable_schema` in `cases/outages`, and
`test_stored_rows.py`.

**Cost.** Each such row keeps its own fragment, and at most one neighbour's.
