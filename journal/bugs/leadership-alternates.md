# The leadership alternated between two partitions

**Found by:** a model reading the fix of [a leader without the store](leader-without-store.md).

**Symptom:** The leader reached the cache nodes but not the store, and its followers the store but no cache node. The role moved
there and back five times in 70 s. A model testing partitions found the same with only one such follower: the healthy voter never led.

**Cause:** The two rules of a transfer did not know each other, and a follower could not tell that no cache node reached it.

**Fix:** Each cache node contacts every follower every 1.5 s. Each voter has one rank, by its link to the cache nodes and then by that
to the store, and the role passes only to a higher rank. A leader with no successor keeps committing under a borrowed lease. Remembering which voter had given the role back was
rejected: nothing would tell when its partition had ended.

**Tests:** The cases `leadership_alternates_between_partitions` and `leadership_alternates_between_cut_voters`, and a unit test of all
64 combinations of three voters' links.

**Cost:** One small request from each cache node to each follower every 1.5 s. The archive is unreadable while no voter reaches both.
