# After a restart of all voters, they waited for a removed one

Found by the simulation: seed 5457 of `random` on c357c39 never resumed.

**Cause.** Voters 3 and 5 both campaigned in term 2, and 3 won while 5's disk was stalled. Votes of one term are ordered by
node id, so the loser's was the higher. A restarted voter saved it, and passed it to the leader. By then 5 had been removed, and
all voters lost power before the next election. The [restart rule](../restart-rule.md#7-a-leader-can-be-outside-the-voters-that-a-restarted-node-sees)
requires an answer from the owner of any vote that is newer than the best log.

**Fix.** It does so only if the vote's term is after that of the best log's membership entry. openraft appends a membership only once
its leader has committed an entry of its own term (`ensure_leader_log_committed`). Another candidate of that term campaigned without that
entry, so it cannot have won. With the fix, the seed's log is the same until a voter first applies this rule, and the seed passes.

**Tests.** `restart_waits_for_removed_candidate` on real processes, and
`removed_candidate_must_answer_only_if_its_term_is_after_that_of_the_membership`.

**Cost.** None.

## Still open

The wait remains if the leader from before the campaign continues and removes the candidate, and all voters restart before any
election (`restart_waits_for_removed_later_candidate`). A node with the removed id and an empty disk, listed in `peers`, ends it.
The reports cannot show that such a candidate lost, because a restarted voter does not know which entries are committed. Two wider rules fail on paper:

| Ignore the candidate if | Lost commit |
|---|---|
| The best log's membership lacks it | That entry may be uncommitted. The candidate then leads under the joint membership, and commits with a wiped voter's forgotten acknowledgement |
| A majority holds that membership | It may still be uncommitted, if a later leader copied it and lost its own entry. A candidate with an entry of a term in between then wins |

Storing and reporting the commit index would narrow the wait further, but changes the log's format and the protocol.
