# An open Python handle refused valid keys and maps

Found by a model testing the clients.

## Symptom

After another client widened the key or added a map column, the handle refused such values on every retry.

## Cause

It converted with its cached schema, which no refusal refreshed.

## Fix

After `InvalidInput` the handle reads the schema, and repeats the call once if that has changed. An iterator
of keys is collected first, or the repeat would delete nothing. A write that the node has rejected under a
caller's `transaction_id` stays rejected, and the next call succeeds.

## Tests

The case `stale_handle_refuses_keys`, and `test_iterator_of_keys_outlasts_a_change_of_the_key_type`.

## Cost

One request after such an error.
