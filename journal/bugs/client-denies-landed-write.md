# The client reported a definite failure for a write that landed

Found by a model testing the clients.

## Symptom

An upload got `Unavailable` from a stopping node that committed it. The repeat of a cancelled asyncio write
got `Unavailable`, although the first call had landed.

## Cause

The client took the refusal of its last `WAIT_FOR_UPLOAD` for the write's outcome. It remembered an id only
after it had returned `OutcomeUnknown`.

## Fix

Once the node has accepted every chunk, only the write's own reply counts. An id is recorded before it is
sent, and removed only if all its calls failed for certain. A success stays recorded, because its caller may
never have seen it. An id that the bounded record may have evicted counts as sent.

## Tests

The cases `unavailable_upload_lands` and `cancelled_write_reported_not_landed`.

## Cost

A client holds up to 65,536 ids, and inserts one for each write. Unmeasured.
