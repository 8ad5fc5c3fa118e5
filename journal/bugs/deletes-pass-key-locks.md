# Deletes by row id or by a filter passed the locks on keys

Found by two models that tested writes and clients. Cases: `row_id_deletes_starve_bulk_write` and `snapshot_delete_starves`.

## Symptom

Beside a few threads that deleted single rows, an update of 100,000 rows or a filtered delete lost all its attempts, and got `Conflict` without a base version.
A snapshot's delete lost hundreds of retries beside increments of its row.

## Cause

A delete by row id locked the hashes of its row ids, which exclude no write by key, and a filtered delete locked nothing. Both took the keys only after a lost attempt.
A small one never loses, and one with a base version returns its first loss.

## Fix

Both lock their rows' keys before the first attempt, or their row ids on a table without a key. A rejected one keeps that position for its retry.
If the keys are free, the attempt uses the intent that has found them, so they are read once.

## Cost

Such a delete, and the expiry of rows, now waits for older writes of its rows, and reads its keys again after a wait. A filtered delete holds 5 bytes for each row from its first attempt on.
