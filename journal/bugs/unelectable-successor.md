# A leader chose a successor that could not win, and missed one that could

**Found by:** a model checking a record of requests. A model enumerating partitions found the second part.

**Symptom:** Of five voters, one follower reached only the leader, which then lost the cache nodes. Commits stopped for 22 s to over
60 s. They also stopped, until the partition ended, if the cache nodes reached only a follower with a majority but no link to the leader.

**Cause:** The [rank](leadership-alternates.md) ignored the links between voters.

**Fix:** A successor first shows that a quorum answers it, also at a shutdown or a removal. A leader without one passes its role to a
relay: a voter that has one. Two majorities share a voter, and of up to five voters that one has a majority itself. Remembering failed
transfers was rejected, as each costs an election.

**Tests:** The cases `transfer_repeats_unelectable_successor` and `leader_misses_indirect_successor`. The simulation's `link-partitions`
runs all 512 combinations of three voters' links and samples those of five, each cut in a random direction or both. A model of the
rule alone, run once on all 2^20 combinations for five, had no cycle, took at most three transfers, and ended at a voter that cache
nodes reach whenever one had a majority.

**Cost:** One more round trip in a transfer, and two methods between voters.

It left bugs in [relays](slow-leadership-relay.md), with [slow disks](transfer-to-slow-disk.md) and in [elections](longer-log-blocks-election.md).
