# Failover

**Problem.** openraft campaigns after its leader lease plus its election timeout, 1,150 to 1,380 ms, whether
the leader has exited or is only silent. Its timers also count the time during which the follower was descheduled.

`crates/pennon-raft/src/failure_detector.rs` now decides when a follower suspects its leader. It only starts and
permits pre-votes, so the vote tokens, the restart rule and the read barrier are unchanged.

## Changes

Virtual time, with 3 or 5 voters and syncs of at most 2 ms. The earlier figures are from
[raft-log-and-timing.md](raft-log-and-timing.md).

| Change | Until a new leader accepts proposals, 40 seeds | Until every cache node has an answer, worst seed |
|---|---|---|
| A closed and then refused connection expires the follower's lease | Mean 33 ms, maximum 68 ms | 342 ms, from 1,372 |
| A campaign starts when the lease of 690 ms ends, with no election timeout after it | Mean 715 ms, maximum 750 ms | 891 ms, from 1,455 |

The last column includes the wait for the workload's next commit, which each cache node starts about every 100 ms.
One seed exceeded 400 ms although its sessions were open after 60 ms. So `leader-exit` and `silent-leader` time
read barriers in a closed loop. In 100 seeds each, the slowest barrier after an exit took 78 ms on average and at
most 202 ms, and the slowest with a silent leader 870 ms.

These parts were not measured separately:

- **Expiring the lease.** openraft has no call for it. A leadership transfer that names another node expires it and
  starts no campaign, so the pre-vote stays. It lasts for the whole term, so the detector itself refuses pre-votes
  while it hears the leader.
- **Descheduling.** A tick of 15 ms counts as at most 50 ms of silence. The detector gates the requests for pre-votes
  too, because a stalled leader's own lease has lapsed and it would grant one.
- **Staggering.** Followers campaign 30 ms apart, the highest id first, since that id also wins within one term. A node that
  has granted a pre-vote starts no campaign for 150 ms. One that does not suspect the leader yet holds its reply for up to 50 ms.
- **Discovery.** A cache node probes every 10 ms, not 50, for the first 200 ms of a search. A long poll has since replaced that.

## Costs and limits

- A leader that alone stalls for 700 ms is now replaced. Before, it took 1,150 ms.
- A follower wakes every 15 ms, because it polls the state of its connection.
- A leader that restarts before a follower sees a refusal is detected only by its silence.
- A leader that is often late, but never for 690 ms, is the subject of [slow-leader.md](slow-leader.md).
