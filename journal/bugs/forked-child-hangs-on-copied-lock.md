# A forked child hung in `Snapshot.get`

**Found by:** a model testing the clients.

**Symptom:** A child with its own connection never returned from its first `get`, if threads of its parent were reading during the fork.

**Cause:** Up to Python 3.11, a `cached_property` has one lock for all instances, and the fork copied it while it was held.

**Fix:** A snapshot imports its schema without a lock. A fork now waits for the package's only other global Python lock, that of `NO_PROXY`.

**Test:** The case `forked_child_hangs_in_snapshot_get`. No hang on the second lock was provoked.

**Cost:** None.
