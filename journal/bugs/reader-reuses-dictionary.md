# A reader that reused a dictionary buffer stored its first values

Found by a model testing an earlier fix.

## Symptom

Every batch got the dictionary values of the first.

## Cause

Arrow's IPC writer keeps the previous dictionary without a copy, so it compared Python's buffer with itself.

## Fix

The dictionaries of a stream are copied before they are written. One with more values than its batch has rows
is first reduced to the used values, or many small batches would each copy all of it.

## Tests

The case `reader_dictionary_reuse_stores_wrong_values`, and
`test_reader_may_reuse_the_buffer_of_a_nested_dictionary`.

## Cost

A copy of each batch's dictionaries. Unmeasured.
