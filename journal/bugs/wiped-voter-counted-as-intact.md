# A wiped voter counted as intact

Found by a model testing the operator's tools.

**Symptom.** With one voter wiped and a second corrupt, the catalog resumed without acknowledged commits.

**Cause.** A disk counted as empty only until it had saved a vote, which is the first thing that it does.

**Fix.** An empty voter writes the marker `damaged` before it saves the vote, if any log has more than the first
entry. Marking always would block the creation of a cluster.

**Tests.** The case `wiped_voter_not_counted_as_empty`.

**Cost.** `pennon_raft_damaged` is 1 while an empty voter catches up.
