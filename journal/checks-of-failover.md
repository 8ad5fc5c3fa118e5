# Independent checks of the failure detector, the barrier's spacing and the log check

A model that wrote none of the code made these checks. The release build of 7a552d00 ran as separate processes on one machine with 32 cores, beside the full CI.
Three writers upserted a counter and a new key each, beside native `latest` readers and a REST `describe` on
each cache node. A checker required that no read is older than an earlier commit or read, that every read is the
state of one version, that versions are distinct and in real-time order, and that every acknowledged key is present.
It found no violation in 10,934 commits and 438,000 native reads. The checker was not tried against a broken build.

## Failures

- **The limit on the cache nodes' time lapses without samples** (W5, `discarded_clock_samples_hide_backfill`; 4 of 4,
  and the control passes). One follower is paused, and the leader's clocks gain 18 s in jumps of 0.3 s. One step of 2 s in
  its wall clock then discards the voters' samples, and `get_shared_time_ms` takes no majority for no limit. A heartbeat
  before the next sample gives a cache node the whole gain. After a failover, an upsert that omits a column lands
  over a backfill. In place of the step, pausing the other follower (13 attempts) or both running voters for 1.2 s
  (12 attempts) leaked no gain. The last limit now holds until the next sample.
- **A leader that gets no replies is replaced late** (A1, `leader_without_replies_exceeds_bound`; 3 of 3). With only the
  direction towards the leader dropped, commits stop for 1.85 to 1.89 s with undelayed syncs, 2.0 to 2.3 s with syncs of
  30 ms, 2.10 to 2.15 s with 60 ms, and 2.4 to 2.5 s with 100 ms. A cut of both directions takes 0.98 s with 60 ms.
  The probable cause is that the followers' 690 ms start only when the leader stops sending. The proxy holds one
  direction and keeps the other flowing, which a loss of TCP acknowledgements would not do for long. No earlier release was compared.

## Failover on real sockets

The longest native `latest` read and the longest commit, in ms, of every run. The load average was 125 to 167
for 3 voters, and 24 to 31 for 5.

| Fault of the leader | 3 voters: `latest` | Commit | 5 voters: `latest` | Commit |
|---|---|---|---|---|
| SIGKILL | 40, 121, 63, 72, 43 | 69 to 161 | 26, 26, 26 | 40 to 42 |
| SIGSTOP | 771, 728, 774, 803 | 751 to 797 | 737, 769, 741 | 750 to 787 |
| SIGKILL, and a start directly after the exit | 41, 61, 49 | 54 to 81 | 27, 26 | 35, 40 |
| SIGTERM | 57 | 102 | | |
| SIGSTOP, and SIGKILL after 500 ms | 589 | 690 | | |
| SIGKILL together with the first candidate | | | 48, 70 | 70, 78 |
| SIGKILL while the first candidate is paused | | | 60, 48 | 83, 69 |
| SIGKILL, and of the first candidate 30 ms later | | | 746, 794, 746 | 730 to 797 |

A pause of all voters for 2 s caused no election in 5 of 5 runs. Seven REST `describe` calls in those two series got 503; the two whose
messages were recorded had waited through such a pause, and were retryable.

Through proxies, with 3 and 5 voters at a load of 22 to 33, a cut of both directions or of the leader's requests stopped
commits for 737 to 795 ms and `latest` for under 90 ms. A cut or reset of one follower's link, and a reset of both followers' links for
60 ms, caused no election. With syncs of 100 ms, commits resumed 0.71 s after a kill and 1.35 s after a pause.

## The barrier's spacing

Bursts of 9,000 to 47,000 concurrent `latest` reads a second, two with a kill of the leader, gave no violation in 386,000 reads.
A lone reader's median was 0.84 ms before, 0.61 ms at 9,000 a second, 2.3 ms from 23,000 on, and 0.55 to 0.79 ms from 0.3 s after each burst.

## The log check after a restart of all voters

| Condition | First commit |
|---|---|
| None | 0.8 to 0.9 s after the start |
| The first leader is killed at once, or after its first commit | 0.1 to 0.2 s after the kill |
| Each store request takes 1 s | 3.1 to 3.2 s after the start |
| The store answers 503, or refuses listings of the archive | None meanwhile, and 0.4 to 0.7 s after it recovers. `latest` is served |
| Only the first leader is cut off from the store, or its listings are refused | After 12 s, as documented for the transfer. `latest` is served |
| The leader is cut off from the store after its first commit | No stall |
| A voter is added and the leader removed | No stall |
| The leader is killed directly after a restore | 0.07 s after the kill |

With all three disks rolled back and listings refused, two successive leaders acknowledged nothing, and served the old version as documented.
Once listings were allowed, two voters exited. If the store refuses every listing with 403, all voters exit at their start, by the check of their settings.

## Reviews of changed tests

- `removed-voter-reads` is as strict, by reading. The partition keeps the old vote on the removed voters, which is the scenario's
  precondition, and no check has changed. No mutation of the barrier was run.
- `restore_repeats_name_epoch` is weaker. The table now remembers a million names, so the run takes the refusal branch, and no
  name is reused. It would pass if a restore repeated an epoch, which now only the unit test `table_with_a_new_id_repeats_no_epoch`
  checks. It also takes any failure of the commit for the refusal, and waits 30 s for it. It now requires that refusal, and reads the
  epochs' numbers, of which none may repeat.
- The `explain_plan` assertion in `test_indexer.py` is as strict in the last check, which requires coverage. Beside writers it is weaker, since
  nothing required that any of those checks had coverage. The test now requires one such check for each index.

## Leads

- `get_shared_time_ms` also has no limit before a new leader's first samples, and after `stop_leading`.
- A leader's spacing above 17,000 barriers a second needs more cache nodes than these runs had.
- No restart was shown to listen within 15 ms: each was detected as fast as a kill.
- Ordinary load was not combined with clock faults, and no run had lost packets, or voters on separate machines.
- `leader_without_store_uses_no_relay` passed in the full runs of 7a552d00 and aa94b9eb, and failed in that of 5156c592: the successor did not lead after 30 s.
  The suspects were the failure detector and the borrowed lease. The [cause](bugs/follower-without-claim.md) that could be reproduced is neither.
