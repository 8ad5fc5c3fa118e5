# A node that could not write temporary files reported nothing

Found by a model testing disk faults.

## Symptom

It stayed ready and refused every streamed write over 64 KiB.

## Cause

The error went only to the client.

## Fix

It is also logged, counted and listed by `pennon status`, as the job `upload_spool`. A check at start-up would
miss a disk that fills later, and exiting would lose a node that still serves reads.

## Tests

The case `unusable_spool_directory`.

## Cost

None.
