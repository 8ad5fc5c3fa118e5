# A queued edit landed after its connection had closed

Found by a model that tested queued edits. Case: `closed_queued_edit_lands_later`.

## Cause

The write counted as submitted, which ends the checks of its caller, while it still waited for earlier edits to be sent, or for a Lance client's commit lock.

## Fix

It counts as submitted when its request to the catalog starts. That request runs on another task, and is not sent if the write has ended.

## Cost

One allocation for each write. The edits that built on the cancelled one are staged again.
