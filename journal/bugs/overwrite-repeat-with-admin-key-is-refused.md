# The repeat of an overwrite with another key got `InvalidInput`

**Found by:** a model testing the errors of repeated REST writes, and the model that fixed it.

**Symptom:** `create?mode=overwrite` with a write key and a transaction id got 403, and the same request with an admin key got 400.
So did the repeat of a landed overwrite with the other kind of key, and its message told the caller to overwrite again under a new id.

**Cause:** `is_overwrite` of `StageTable` and `PublishTable` depends on whether the key may drop tables, and is part of their digests.

**Fix:** Both commands carry an alias that does not depend on the key, as commands on a named table do. A repeat gets the first outcome.

**Test:** The cases `overwrite_repeat_with_admin_key_is_refused` and `overwrite_repeat_with_other_key_denies_landed_write`.

**Cost:** None. An outcome that an earlier release recorded has no alias, and still matches only the same kind of key.
