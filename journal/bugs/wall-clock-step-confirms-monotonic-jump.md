# A step of the wall clock let a monotonic jump move catalog time

Found by the simulation: seed 5161 of `random` on c357c39 could not read a version within its retention.

**Cause.** A voter counted the smaller of its two clocks' steps between two readings. Voter 4's wall clock, which
had been 122 s behind, was corrected, and its monotonic clock jumped by 640 ms before the next reading. It counted
750 ms for 110 ms, and was elected 30 ms later. A monotonic jump alone never moved the time.

**Fix.** An interval counts as zero if the two steps differ by over 50 ms. The quorum of wall clocks recovers it.
With the fix, the seed's log is the same until after that election, and the seed passes.

**Tests.** `wall_clock_step_does_not_confirm_a_monotonic_jump`. On real processes,
`small_clock_jumps_shorten_retention --control` failed before the fix and passes with it.

**Cost.** When one clock jumps, that voter's time lags by up to 250 ms more until the next samples of the other clocks.

## Both clocks jump together

If both clocks of a host jumped ahead by the same amount of under 1 s, as with a faulty hardware counter, the jump counted.
In `small_clock_jumps_shorten_retention`, 150 jumps of 0.3 s expired a version 35 s into a retention of 60 s.
No local rule can fix this, because a pause of the process gives the same readings.

**Fix.** Followers report their estimate of catalog time with their wall clock. A tick has the highest reading that a majority
has reached, with no extrapolation. The leader's own estimate still dates commits, and waits while a majority is behind it.
A follower that is over 400 ms ahead of the leader discards its gain, or a later fault of another voter would complete a majority.

| Rejected, on paper | Why |
|---|---|
| A lower `MAX_STEP_MS` | Smaller jumps still add up, and every short stall would hold commits for two rounds of samples |
| Ticks of extrapolated samples, or with a tolerance | Followers adopt each tick, so they confirm the excess in the next round |
| The majority's monotonic steps instead of its estimates | A new leader has no earlier reading, so its own gain or the length of the election is unknown |
| The confirmed time for commits too | With one voter down, and the other behind after a restart, commits would be backdated |

**Limits.** With one voter down, the leader's gain is in the timestamps of its commits, ids and files, though nothing expires by it. The next
leader dates a backfill without that gain, so a file of such a timestamp could pass for a later one. That was not tried. Two faulty hosts can gain 400 ms
each time that they alternate. A sole voter is its own majority. Ticks lag by one round of samples: 150 ms, or 550 ms while a voter is silent.

**Tests.** That case, `jumps_of_one_voter_at_a_time_do_not_add_up` and `jumps_of_the_leader_move_no_tick_while_one_voter_is_down`.

## A wall clock that keeps stepping

With one voter down and the leader's wall clock stepping ten times a second, commits waited for 20 s, and one was backdated by 3.75 s. Both were reproduced:

- The first fix above discarded almost every interval, so the leader's time stood still. The quorum of two wall clocks is the lower one, which could not recover it.
- The samples' lifetime is measured in the same time, so the pending sample of the dead voter never expired. Each step forward of over 1 s also renewed it.

A leader of several voters now counts a monotonic step of up to 300 ms whatever its wall clock does, as the others outvote a jump, and a wait ends after 1.5 s.
`stepping_wall_clock_neither_stops_the_time_nor_holds_commits` has both directions.

On real processes, with steps of 10 s and one append a second for 12 s, in one run of each build on a busy machine:

| Steps | 37f4610 | With the fix |
|---|---|---|
| Back | Backdated by up to 6.2 s | None backdated |
| Forward | A commit waited 14.6 s, until the steps ended | Up to 4.3 s, as one append can wait several times |
| Back and forth | Up to 2.1 s | Up to 1.0 s |

**A regression of that fix** (`unconfirmed_clock_gain_hides_backfill`): cache nodes dated writes by the leader's estimate, which ticks no longer carried. With one
follower paused and the leader 18 s ahead, the next leader dated a backfill before an upsert that was in flight, and the upsert landed. Cache nodes now get
no time beyond the clocks of a majority of the voters. Logging the highest issued time was rejected: after a large gain, every backfill would conflict with later writes for its length.
That limit first lapsed whenever a step of the leader's wall clock discarded the samples (`discarded_clock_samples_hide_backfill`). The last one now holds until the next sample.
