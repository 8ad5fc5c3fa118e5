# The repeat of a write from a reader committed no rows

Found by a model testing the clients.

## Symptom

After `OutcomeUnknown`, the documented repeat was acknowledged with a version and stored nothing. So was a
retry after a conflict.

## Cause

The first call had consumed the reader. The catalog compares a repeat only with a request that reached it.

## Fix

Python keeps the encoded rows of a failed call for as long as its reader lives, and refuses a reader that it
has read in part. The Rust client hashes a request whose outcome is unknown, and refuses another under that
id. For a delete it compares only the number of keys, which finds an exhausted iterator. The hash alone would
not cover a retry under a new id.

## Tests

The case `repeat_of_reader_commits_no_rows`, `tests/test_client_inputs.py`, and
`repeat_of_an_unknown_outcome_must_have_the_same_rows`.

## Cost

Rows are hashed only after `OutcomeUnknown` and in its repeats.
