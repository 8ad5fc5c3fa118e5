# The repeat of a refused overwrite gets `InvalidInput` with an admin key (open)

**Found by:** a model testing the errors of repeated REST writes.

**Symptom:** `create?mode=overwrite` with a write key and a transaction id gets 403. The same request with an admin key gets 400. It needs a new id.

**Cause:** `overwrite_table` runs the request of a key that may not drop tables as a plain create, whose `AlreadyExists` the catalog records
under the staging id. The admin key's `StageTable` has another `is_overwrite`, and so another digest.

**Tried:** The first attempt got 504, which told the caller to repeat it. It now gets a [definite 403](permanent-refusal-stays-unknown.md).
Leaving `is_overwrite` out of the digest was not tried: the digests are stored state.

**Test:** The case `overwrite_repeat_with_admin_key_is_refused`, which is expected to fail.
