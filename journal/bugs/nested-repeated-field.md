# A repeated field inside a JSON body was dropped

Found by a model testing the REST API.

## Symptom

`commit_transaction` with `removed_fragment_ids` twice was acknowledged with half of its deletes.

## Cause

Only top-level fields were checked.

## Fix

Every object of a body is checked.

## Tests

The case `nested_repeated_field_accepted`.

## Cost

A JSON body is parsed twice. Unmeasured.
