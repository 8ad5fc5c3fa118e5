# Checks of zones

## Consensus and reads

Real processes of 553c9389, with a proxy on every link. One lag run and the forwarding runs had the fix of
4bdc4443. No run lost a commit or gave a wrong answer.

| Check | Runs |
|---|---|
| `latest` and pinned reads while the feed lags by up to 2.5 s and barriers do not. Also bulk commits, session resets, paused cache nodes, and tables that close and reopen. Three runs added paused, slow, isolated, killed and terminated leaders and old shutdown disks, one of them with 5 voters | 5 runs of 45 to 130 s, 151 faults: 425,000 `latest` reads, 17,400 pinned reads, 29,800 commits, over 6,000 states read from followers |
| A read on every node right after a drop, undrop, rename, overwrite or revocation, in four of those runs | 1,101 reads |
| A voter returns with an old shutdown disk and reaches only a voter that lacks the last commit. Either peer is the witness. The process in between had the same disk, an empty one, only the witness, or was removed and added again | 8 combinations with 3 voters. It never became ready |
| A partition ends before or just after a log is forwarded to a voter with a later vote | 25 partitions, 16 with forwarding, 7,234 commits |
| The history check of all clients | 150 s, 10 faults, 15,483 writes, 29,498 reads |

The first checker compares each read with the highest value that any client had acknowledged or read before it began, so it has no
window. With session consistency as a control, it reported a stale read. These runs support the view that a starved benchmark's 5,204
`StaleLatest` reports came from that checker's window, but that run was not repeated, and these had 41 busy tables, not 40,000.

**Found by reading.** `close_table` closed a table before it unsubscribed. A history that the feed installed in between left an open table
that got no deltas. 4bdc4443 fixes it. Over a dozen attempts, each resuming a node with hundreds of idle tables as its new session installed
them, did not reproduce it, so it has no case.

**Whole zones.** At 38b78ddf the three independent checkers ran for 120 to 150 s each, with zones killed, wiped, paused, cut off in each direction and restarted with old disks, and with every idle
small table closed. Two of them predate the version gap of a restore and report it, so their last phase wiped the caches in its place. In 32 faults no commit was lost and no answer was wrong.
One audit listed version 1 of a table, 200 s after its replacement with a retention of 90 s, and then found it expired. Probably an export had kept it until then, which was not confirmed.
`bench history` now has those faults, and two runs with 57 faults had no violation. Neither had 60 seeds of the simulation's `zone-faults`.

**A forwarded log could disagree with a committed entry.** With five voters, a heartbeat of a later leader can commit an older entry on a voter that has no entry of that leader.
openraft takes every index up to the commit for a match, so it would keep that entry and append the rest of a conflicting log after it. No commit is lost, since a majority has
the later leader's entry, but two logs would end alike and differ before. The voter now refuses such a request. This was found by reading, and only the comparison has a test.

**Leads that were not run.**

- Reads from followers across `force-admit` and `restore`.
- The placeholder vote hides the real candidate of its term from the restart rule's check for a leader under a joint membership.
- A shutdown record that is written during a joint membership, or replayed with 5 voters across a change of voters.
- Polling RPC threads, which need 256 connections, and sharded tables under feed lag.
