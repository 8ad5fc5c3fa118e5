# The client sent batches that a node refused

Found by a model testing the clients.

## Symptom

Writes of about 400 MB were refused by a node of 1 GiB if they had string views, a large dictionary, or rows
sorted by size.

## Cause

The client split a batch into parts with equal row counts, never split views, and sent a dictionary whole.

## Fix

Parts are measured, and carry only the view buffers and dictionary values that they use. A column whose rows
share their values more than fourfold is not copied so, since that could exhaust the client's memory. A batch
with such views is still sent whole.

## Tests

The case `unsplit_batch_refused`, and `test_large_batch_with_shared_values_is_split_without_changing_them`.

## Cost

One more copy of such columns in a batch over 4 MiB. Unmeasured.
