# A slow leader

**Problem.** A leader that was stopped for 30 or 80 of every 100 ms was never silent for 690 ms, so it kept its role.
Each such event of `slow-nodes` had 15 degraded seconds, against a limit of 2.

## Options

| Option | Result |
|---|---|
| A shorter election timeout | Not built. It would have to be under 30 ms, which a loaded machine exceeds all the time |
| Followers time the leader's heartbeats | Not built. Arrival times do not show a constant delay, and a follower cannot tell whether it would do better |
| Cache nodes report their barriers' latency | Not built. It says nothing about the candidates, and needs `latest` traffic |
| **Every voter pings every other, and the leader compares** | Chosen. One figure covers stalls, delay and loss, and each candidate has it before it is needed |

`crates/pennon-raft/src/latency_monitor.rs` has the rule. A round trip counts from when its ping was due, so a
node sees its own stalls and no follower has to report on the leader. A node's lateness is that of its best quorum, so
a slow follower changes nothing.

The leader compares its present lateness with the candidate's *peak*, which decays ten times more slowly. That one
asymmetry replaces a minimum tenure and a list of former leaders. Noise on a loaded machine raises every peak, and
a node that gave way keeps its own.

## Results

Virtual time, 3 or 5 voters, 1 ms a message, 12 seeds of `slow-leader` and of `slow-voters`:

| Fault | Result |
|---|---|
| The leader is stopped for 30 of every 100 ms | Another voter leads within 600 ms, and no transfer follows in 10 s |
| For 80 of every 100 ms | 400 ms, and 300 ms with the short interval below |
| Its round trips take 20 ms longer | 600 ms |
| All voters are stopped together for 5 s, and then at random for 15 s | No transfer |
| After that, whichever voter leads is stopped for 30 of every 100 ms | At most 4 transfers in a minute |

On real processes, with a load average of 160 on 32 cores and a fetch p99 of over 100 ms in most seconds, a run of
50 s had no transfer but the two that its events called for. Those came after 3.4 s (30 ms) and 1.5 s (80 ms), because the load had raised the peaks.

A later run had the machine to itself, but was disturbed by 1.4 stolen cores, and its binary was built at `opt-level=1`. With 1,200 tables and 3,500 fetches a second,
the leader gave way 0.58 s (30 ms) and 0.79 s (80 ms) after the start of its event. In those transfers and one on SIGTERM, no node led for 6, 3 and 6 ms.

On an idle machine, one run of `slow-nodes` on d53cd7a3 had 1 degraded second for each slow leader, and no other election than its events called for.

## Packet loss

The first guess was that the same pings would show a loss of 2%. They did not: a link lost one about every 0.6 s, which keeps its lateness near the
threshold. Loss recurs with packets and not with time, so a node now pings every 2 ms for 0.5 s after a round trip of 45 ms.

`benchmarks/impaired_zone.py --has-leader`, shortened to a fault of 10 s and 1,000 fetches a second. The six runs shared an otherwise idle machine, so their fetch latencies mean little.

| The leader's zone has | Until it gives way, with pings every 20 ms | With the short interval |
|---|---|---|
| 2% loss in each direction | Not within the fault, in 2 of 2 runs | 1.0, 1.4 and 3.3 s |
| 20 ms more in each round trip | | 0.64 s |

At a load average of about 75, the leader left that zone before the fault in 4 of 4 runs, probably because the script's packet relay was itself often late.

## Costs and limits

- A voter sends 50 pings a second to each other voter, and up to 500 while one of its links is very late.
- If every round trip takes over 10 ms, all voters are equally late, and a slower leader is replaced late or never.
- A leader with a slow disk, or whose threads other than Raft's are slow, is not detected.

## The handover

A transfer used to end the leader's period at the next proposal, which openraft refuses. Barriers then failed until the successor had
collected its vote tokens, which takes 50 ms if any voter is silent, and had been elected. Cache nodes added up to 20 ms before they searched, 10 ms
between probes, 10 ms for the new leader's first clock sample and 20 ms before they repeated a barrier.

Now the leader holds its proposals during a transfer, and serves reads until it gets the successor's vote request. Voters hold a probe until they lead,
and no sleep remains on that path but the clock's 1 ms. These parts were not measured separately. In `leader-shutdown` the slowest barrier
takes 17 ms on average and at most 21 ms, with 1 ms a message and syncs of up to 2 ms. Two syncs remain in it: the voter's vote, and the first entry.

## A leader that receives nothing

Its heartbeats kept the followers from campaigning until it fell silent, so commits stopped for 1.9 to 2.5 s. A follower now also suspects a leader
that answers no ping for 690 ms. In `zone-faults`, which has that fault, commits resumed within 1.4 s in 100 seeds. The leader still falls silent without a quorum, because a
follower whose own link works would otherwise refuse every pre-vote.

## A full run of 8beb6684

On an otherwise idle 32-core EPYC VM, without link-time optimization. Latencies are p99s in ms, and no answer was wrong. `slow-nodes.toml` passes, with 0.29 cores stolen: fetches 6.7, commits 155, no failed fetch and 6,852 fetches a CPU-second.
The slow cache node has no degraded second, the two slow leaders and the killed one 1 each, and the paused one 2.
