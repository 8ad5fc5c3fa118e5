# A batch was stored under another schema

Found by a model testing the clients.

## Symptom

A record batch that differed from the declared schema of its reader, or of a Rust write, was committed.
Columns were swapped, 40.0 became an integer, and an int32 batch stored the client's heap or crashed it.

## Cause

Neither Arrow's C stream interface nor an IPC stream gives a batch its own schema, and nothing compared the
two before.

## Fix

Python imports each batch with its own schema, and the encoder that both clients use compares it with the
declared one. Requiring equal schemas would refuse correct programs, whose batches lack the table's metadata
or differ in nullability or in the name of a list element. A foreign object that offers only a C stream cannot
be checked.

## Tests

The cases `reader_batch_schema_is_ignored` and `reader_narrow_batch_crashes_client`,
`tests/test_client_inputs.py`, and `batch_that_differs_from_the_declared_schema_is_not_sent`.

## Cost

One schema import and comparison for each batch. Unmeasured.
