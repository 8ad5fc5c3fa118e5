# Late requests of a failed registration

Found by a model testing late store requests. A late DELETE of the fence removed the manifest of Lance's next
commit. A late PUT fenced a table whose registration had failed with `Unavailable`.

**Cause.** The failure path deleted a key that Lance reuses, and took an absent fence as proof that its PUT
would not land.

**Fix.** The catalog checks the name, the location and the properties before the fence is written. After a
later failure the key is never freed: a conditional PUT leaves an empty, writable version there. If that fails
too, the error is `OutcomeUnknown`. A fence is deleted, conditionally, only if Lance cannot reuse its key. My
first version checked only the name and live locations beforehand, and a client that retried against a dropped
table's location added 132 empty versions.

**Tests.** `late_fence_delete_removes_commit.py` and `failed_registration_leaves_fence.py` in
`tests/cases/loss`, and `tests/test_fence_faults.py`.

**Cost.** A registration that fails in a race or an outage adds an empty version.
