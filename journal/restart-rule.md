# The restart rule

**Problem.** As shipped, openraft let one wiped and one lagging voter elect a leader and lose
acknowledged writes. The design's answer was argued but untested: a restarted voter saves the highest
vote that its peers know, and votes again after a fresh entry commits without it, or after it has the
last log id of all other voters.

The rule that was built is in `crates/pennon-raft/src/admission/`. It differs in seven ways.

## 1. "The highest vote that its peers know" has a hole

With 5 voters a node cannot wait for all peers, or one dead voter blocks every restart. Three of the
other four intersect every quorum that it was part of. That is not enough:

1. C campaigns. X grants its vote, and C pauses. No other node has heard of the term.
2. X is wiped. It asks L, D and E, learns the old vote, and helps the old leader L to commit.
3. C resumes, gets the vote of the lagging D, wins with {C, X, D}, and overwrites those commits.

This was found on paper, and `forgotten-vote` scripts it.

| Option | Result |
|---|---|
| Nothing | 14 of 30 seeds of `forgotten-vote` fail, 13 of them with a lost acknowledged commit |
| Always wait for all peers | Safe, but 5 voters then tolerate no more than 3. Not built |
| A candidate announces its term to a quorum first | Fails on paper when two voters lose their disks one after the other. Not built |
| **Vote tokens**: a peer refuses a campaign that began before a restarted node probed it | 0 failing seeds. The token rides on the pre-vote reply, so only a leader transfer pays a round trip |

## 2. No fresh entry

The admitted peers that restore the vote already form a ReadIndex quorum that excludes the node. If the owner
of the highest vote is among them, its last log id covers every entry that is committed, or that can
still be committed with a forgotten acknowledgement. So both branches of the rule became one pure
function of probe replies, and the leader has no part in it. The fresh entry was not built.

## 3. The requirement must be reachable

Two ways to wait for ever, neither of which the design mentions:

- A leader reports an entry that it has not synced, and loses it. Each round of probes is sufficient
  by itself, so the node keeps the lowest requirement of any round. Found on paper.
- A learner holds the longest log, but cannot campaign, and every restarted voter waits for a candidate
  as good. 2 of the first 400 random seeds found this. Only voters' logs count now.

## 4. A majority of empty disks waits

"All other voters answered" would let two empty disks and one lagging voter resume silently. That is
outside the promise, but it is detectable, so it needs the operator's override.

## 5. Clusters have ids

After a restore into a new cluster, a machine that returns with the old cluster's disk has the highest
vote and the best log. The rule would have made everyone follow it. Found by rereading, not by the
simulation; `disk_of_an_earlier_cluster_does_not_join` covers it.

## 6. Voters change only through a joint membership

The rule takes the voters from the best log that it sees, committed or not. That is safe if a new
voter set appears only after a joint one has committed, and I assumed that openraft works so. It
does not: it changes one voter in a single entry. A wiped voter that sees such an entry uncommitted
asks too few of the old voters, misses their new leader, and gives the deposed one a quorum.

No random seed in 85,000 lost a commit this way. One of them stalled for a related reason, and its
trace showed the missing joint entry. `uncommitted-membership` scripts the loss: 30 of 30 seeds fail
with single entries, and none with the joint step that `change_member` now forces.

For the same reason only admitted peers count toward a quorum of reports. One that has restored only
its vote may have forgotten a committed membership. That case is argued, not reproduced.

## 7. A leader can be outside the voters that a restarted node sees

"Only voters' logs count" (section 3) assumed that the leader is a voter. Review found two exceptions.

**A leader that removes itself.** L appends the membership {A, B, X} and then a commit. X acknowledges
both and is wiped. It requires only the logs of A and B, which lack the commit. L commits with A and
the forgotten acknowledgement, and B wins with X. `leader-removal` scripts this: 7 of 200 seeds lost
an acknowledged commit and forked a table. Requiring L's log would bring back the stall of section 3,
so a leader now transfers leadership and its successor removes it.

**A new voter that wins under a joint membership which only it holds**, because the previous leader
lost power before it synced the entry. A wiped voter would hear from "all voters" without it. The owner
of a vote that is newer than the best log must now answer too. This is argued and has a unit test, but
was not reproduced. If all old voters restart at that moment, they wait until the new one is in their
`peers` and answers, or for the operator's override.

## Cost

With 3 voters, a voter that restarts while another is down stops commits until that one returns or is
replaced. No rule can avoid this: the restarted voter and the missing one may be the only holders of
a commit. With the rule overridden at every restart, 40 of 40 seeds of `wiped-and-lagging-voters` and
34 of 40 of `wiped-voter-and-old-leader` lose an acknowledged commit.

## A foreign snapshot without its log

Only the log's checkpoints held the cluster id. A directory of another cluster whose log headers each had a
flipped bit kept its snapshot, took the id of the cluster that it joined, and was admitted after 95 ms,
because its log id was the highest. The other two voters then waited for it, and it aborted.

| Option | Result |
|---|---|
| Discard a snapshot whose cluster is unknown | Rejected: with a corrupt majority, `force-admit` may need that snapshot |
| Put the id in the snapshot | A new snapshot format, and earlier snapshots would still lack it |
| **An empty file whose name is the id** | Chosen. A directory gets it at its first start, and no flipped bit changes it |

## A clean shutdown

With 3 voters, a planned restart during a zone's outage stopped commits until the zone returned. A disk that was shut down
cleanly is current unless a later process has run, so the proof must be destroyed by *every* later start, whatever its disk.

| Option | Result |
|---|---|
| A one-time token in the store, consumed by a conditional PUT | Rejected on paper. A start with an empty or older disk must consume it too, so no voter could vote without the store |
| Any running peer confirms that it has seen no later process | Fails on paper: the next process asks only A and helps it to commit, and a copy of the disk then asks only B |
| **A recorded set of witnesses, which forms a majority with the voter, all confirm it** | Chosen. Every admission probes one of them, and they already count restarted processes for the vote tokens |

It needs no store, no clock and no write on a witness. It fails, and the full rule applies, if a witness restarts or is lost while the voter is down.

`repeated-shutdown` passes 40 of 40 seeds. It lost acknowledged commits with each of two mutations: no comparison of the witnesses' counts, and only one of
the two witnesses of five voters. The comparison of the membership is argued, and was not mutated.
