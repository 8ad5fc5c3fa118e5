# The leadership alternated between two partitions

**Found by:** a model reading the fix of [a leader without the store](leader-without-store.md).

**Symptom:** The leader reached the cache nodes but not the store, and its followers the store but no cache node. The role moved
there and back five times in 70 s.

**Cause:** The two rules of a transfer did not know each other, and a follower could not tell that no cache node reached it.

**Fix:** Each cache node contacts every follower every 1.5 s. A leader that cache nodes reach passes its role for the store's sake only
to a voter that they reach too. It keeps committing under a borrowed lease. Remembering which voter had given the role back was
rejected: nothing would tell when its partition had ended.

**Test:** The case `leadership_alternates_between_partitions`.

**Cost:** One small request from each cache node to each follower every 1.5 s. The archive is unreadable while no voter reaches both.
