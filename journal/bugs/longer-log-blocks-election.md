# Nobody was elected while the only voter with a majority had a shorter log

**Found by:** a model enumerating partitions (`link-partitions --seed 550`).

**Symptom:** In a partial partition of five voters, commits stopped until it ended.

**Cause:** Raft's voters refuse a candidate with a shorter log, and only a leader copies entries.

**Fix:** A follower whose log has not changed for 4 s sends its entries to each admitted voter that is behind, with the vote of the leader
of its last entry. Its log is a prefix of that leader's, so the request equals a delayed one from that leader, which Raft tolerates.
It carries no commit index, and no leader sees the reply. That leader itself gets none, as it would lead again. The rules of voting are unchanged.

**Tests:** The case `longer_log_blocks_election`. `link-partitions` no longer accepts a partition that a voter could serve and none leads.

**Cost:** None while a leader writes its ticks.

**A voter with a later vote** (`later_vote_blocks_log_forwarding`, and the scenario `late-forwarding`). openraft appends only under a committed vote that is at
least its own, and one that no election produced could make its owner a leader. So the recipient raises its vote to one of the same term whose owner does not exist, checks that
its log has no entry of a later leader than the sender's, and appends under that vote. That check is argued: 40 seeds also pass without it.

**Open:** It does not help a voter that needs a snapshot: forwarding one was not tried.
