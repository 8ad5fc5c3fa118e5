# A transfer through a relay was slow, failed on slow links, and was not used for the store

**Found by:** models writing and testing [the relay](unelectable-successor.md).

**Symptom:** If the cache nodes reached only a voter that the leader did not, commits resumed after 2.6 s, or, from a round trip of
40 ms, after the partition. If only such a voter reached both them and the store, the archive stalled.

**Cause:** The relay did not know that it was one, so it waited 0.9 s for the cache nodes and could pass the role back. Its check ran
after the search for a direct successor, so it needed a short timeout.

**Fix:** The leader runs both searches at once, for either link, and polls each relay independently. It names the successor to the relay,
which passes the role on once that voter has caught up. Commits resumed after 1.3 s, and after 3.2 s at a round trip of 70 ms.

**Tests:** The cases `indirect_transfer_exceeds_bound`, `relay_check_times_out_on_slow_links` and `leader_without_store_uses_no_relay`.
The simulation has `leader-relay`, and `link-partitions` now requires a leader that can archive if any voter can.

**Cost:** Two methods between voters. A relay that no cache node reaches waits up to 5 s for a lagging successor, with no commits.
