# An open Python handle refused valid keys and maps

Found by a model testing the clients.

## Symptom

After another client widened the key or added a map column, the handle refused such values on every retry.

## Cause

It converted with its cached schema, which no refusal refreshed.

## Fix

After `InvalidInput` the handle reads the schema, and repeats the call once if that has changed. An iterator
of keys is collected first, or the repeat would delete nothing.

A model that tested this found three gaps. A refusal under a caller's `transaction_id` used up the id, so such a write
now reads the schema first if it has dicts or unknown columns. The repeat of a landed write was converted with a later
schema and denied, so the schema is now that of the version which the id has made. And a
snapshot's delete used the handle's cached schema, which an older snapshot had replaced, and now uses its own.

If a map column was renamed during a write with a caller's id, the refusal used up the id, and the second attempt
reported only that. The client now raises the first refusal, which names the column.

## Tests

The cases `stale_handle_refuses_keys`, `stale_schema_uses_up_transaction_id`, `repeat_denied_after_schema_change` and
`old_snapshot_blocks_snapshot_delete`, `test_asyncio_write_with_an_id_uses_the_schema_of_its_commit`,
`test_write_with_an_id_names_the_column_that_was_renamed_during_it`, and
`test_iterator_of_keys_outlasts_a_change_of_the_key_type`.

## Cost

One request after such an error. Two before a write of dicts with a caller's id. The protocol has a new request, `FindCommit`.
