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

**Left:**

- A transfer through a relay takes about 2.6 s, as each of two leaders first waits 0.9 s for the cache nodes (`indirect_transfer_exceeds_bound`).
- No relay is used for the store, since the relay could hand the role back. Such a leader commits under a borrowed lease, without the archive.
- Raft elects nobody while the only voter with a majority has a shorter log than a voter that it needs (`link-partitions --seed 550`).

A model testing the fix found two more. No fix has been tried for either:

- The check of a relay takes 200 ms and five round trips, under a timeout of 400 ms, so from a round trip of 40 ms on it never passes
  (`relay_check_times_out_on_slow_links`). A longer timeout must not let a silent voter delay the next search for a direct successor.
- A successor with 400 ms syncs loses its term to the old leader, who may choose it again: 2.5 to 4.3 s in 6 of 10 rounds, also before
  this fix (`transfer_chooses_slow_disk`).
