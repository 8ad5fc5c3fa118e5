# A pinned REST take read another table

Found by a model testing the REST API.

## Symptom

Two takes of one name and version returned rows of different tables, after a rename between them.

## Cause

Only writes checked whether a name had meant another table.

## Fix

The catalog records the highest version with which a table left each name. Without `table_id`, `take` and
`count_rows` are refused up to that version. The routes by which Lance clients open a version cannot be, since
those clients send no table id.

The first fix used the check of writes, which counts every name as reused after a restore. It refused all
pinned reads of a restored cluster, as `tests/test_releases.py` showed. Reads therefore trust a name whose
reuse is not on record: one before format 4 or before a restore, or one evicted from the 100,000 names.

That fix refused the reads of a table that was deregistered and registered again, which has a new id. The record
now holds a hash of the location and of the head's timestamp. A registration with a manifest that matches it
takes over the former table's versions. If Lance has since deleted that manifest, the read needs `table_id`.

## Tests

The case `pinned_take_reads_next_table`, and the three
tests `test_pinned_read_needs_*`. The helper `scan_and_check_take` now
sends `table_id`, because a test registers three tables with equal versions under one name.

## Cost

Two maps in the catalog's state.
