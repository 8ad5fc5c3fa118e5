# A keyless snapshot deleted a row that was appended after it

Found by a model testing the clients.

## Symptom

`snapshot.delete(row_ids=range(10))` removed a row of a later version, with no conflict.

## Cause

The conflict check compares keys and deleted rows, and an append to a table without a key has neither.

## Fix

The node compares each row's creation version with the base version. That version is in the row's lineage.
Without stable row ids, a binary search finds the version that allocated the row's fragment id. Treating
appends as writes in the conflict window would instead expire every old base version of an append-only table.

## Tests

The case `snapshot_deletes_later_row`, and `tests/test_inserted_rows.py`.

## Cost

Without a key and stable row ids, such a delete gets `Expired` if its base version is neither in the conflict
window nor retained.
