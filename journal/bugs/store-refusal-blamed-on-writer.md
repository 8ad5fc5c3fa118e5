# A store's refusal reached the writer as its own mistake

Found by a model testing store faults.

## Symptom

A 501 of the store became `Unsupported`, not `Internal`.

## Cause

The client gets the catalog's copy of a rejection, which does not record that it came from the store.

## Fix

The error is converted before it is recorded.

## Tests

The case `store_refusal_blamed_on_writer`.

## Cost

None.
