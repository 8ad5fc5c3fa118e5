# The deterministic simulation

**Problem.** A seed must repeat, through openraft's RNG, `tokio::select!`, hash seeds and every library
that reads a clock, and it must be cheap enough for 10,000 runs.

| Choice | Rejected | Why |
|---|---|---|
| One paused tokio runtime for each host, stepped 2 to 5 ms at a time | turmoil | The scenarios need SIGSTOP, separate clocks, and holding one Raft method on one link. The stepping loop is 30 lines |
| `getrandom` and `clock_gettime` defined in the binary | Injecting a clock and an RNG everywhere | It also covers dependencies, and needs no discipline in new code. It is Linux only |
| One process for each seed | One thread for each | tokio seeds its RNG from a global counter. A panic or a spin also ends only its own seed |
| Raft requests as datagrams | The production transport | A stream cannot repeat or reorder them. Clients do use the production transport |
| Bugs planted by the simulated disk and network | A cargo feature | A workspace build unifies features into the shipped binary. The price: the planted code is an equivalent of the bug, not an edit of the production line |

The first run repeated bit for bit. A seed costs 0.3 to 0.4 CPU-seconds. Each seed enables a random subset of
the 21 kinds of fault.

## What it found

Random seeds found one stale read, and no lost commit or fork. Both safety holes in the restart
rule were found by reading, then reproduced by scripts ([restart-rule.md](restart-rule.md)).
Random seeds are weak at those: with the restart rule turned off,
only 1 of 40 fails, against 40 of 40 in the scripted scenario.

| Bug | Failing seeds | Fix |
|---|---|---|
| A learner with the longest log blocked every restarted voter | 2 of 400 | Only voters' logs are required |
| A lease granted just after an election was dated before the outage, and ended early. By reading, commit timestamps had the same fault | 1 of 400 | A lease starts at the leader's time. After a long outage a leader waits for a cache node's clock |
| A leader's clock that was wrong at the handshake spoiled the session's transaction ids for good | 2 of 1,500 | Each heartbeat renews the time |
| A cache node that kept one session while all voters were replaced knew only dead addresses | 1 of 2,000 | Each heartbeat lists the members |
| A repeated `remove-voter` answered "not a member" from an uncommitted removal, so the operator stopped a node that still counted | 1 of 72,000 | It commits an entry first |
| A voter that was down while all the voters that it knew were replaced was never readmitted | 1 of 64,000 | Heartbeats carry the leader's address, and the voter probes it |
| **A stale `latest`.** A session outlived a period of leadership, its subscription request was refused in the 24 ms between two periods, and the client ignored the reply. Barriers then passed with no deltas | 1 of about 95,000; 4 of 700 once any request could be refused | Barriers carry the number of subscription changes, and a missing one ends the session |

Review found a second stale `latest`, which one thread for each host cannot produce. Events enter the
feed as each entry is applied, but the read index advances after the batch. While the applying thread
was descheduled, one cache node could serve a version that another's later barrier did not wait for.
A barrier now waits for every queued event. It was not reproduced.

## Mistakes in the checks

- `cleanup` demanded that a version be readable *before* its tag was granted. A tag can revive a
  version that has just expired but whose files remain. Reads now count only earlier pins; files still
  count all.
- It exempted leases from runs with clock jumps when they were recorded, which missed those taken
  before the first fault.
- The first planted "skip deduplication" was not caught in 40 seeds. A repeated keyed write conflicts
  with itself, and the rejection then returned the first result. The bug had to cover rejections too.
- A simulated compaction took its transaction id after its upload, so after a store outage a correct
  `Expired` looked unjustified (2 of 72,000). Taking the id first hid that, but the transaction floor
  then refused every slow compaction before the upload floor could, and production takes the id last.
  The order is as it was, and the checker accepts `Expired` once the file is older than `orphan_age_s`.
- No fault reaches the parent check, because periods fence a deposed sequencer first. The simulation
  injects stale deltas to exercise it.
