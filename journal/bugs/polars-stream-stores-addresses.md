# A Polars stream stored the addresses of Python objects

Found by a model testing the clients.

## Symptom

An `Object` column from `LazyFrame.collect_batches()` was committed as 8-byte addresses.

## Cause

Only a data frame was checked. A stream exports such a column as `fixed_size_binary[8]`.

## Fix

A stream from a Polars class is refused if it has a column of that type, which no other Polars type becomes.

## Tests

The case `polars_batches_store_object_addresses`.

## Cost

None.
