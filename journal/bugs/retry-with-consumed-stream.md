# The retry of a write from a Polars stream committed no rows

Found by a model testing an earlier fix.

## Symptom

After a conflict, a retry with the same `collect_batches()` object was acknowledged and stored nothing.

## Cause

Consumption was recorded for the pyarrow reader that each call wrapped around the object.

## Fix

It is recorded for the caller's object. An iterator's rows are kept for the retry. Another object without a
length may be a query, whose old rows must not be written, so it is read again, and refused if it is then
empty or was read in part.

## Tests

The case `retry_of_arrow_stream_commits_no_rows`, and `test_retry_with_an_exhausted_arrow_stream_is_refused`.

## Cost

Up to 256 streams of failed calls stay alive if they allow no weak reference.
