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

## Still open

If both clocks of a host jump ahead by the same amount of under 1 s, as with a faulty hardware counter, the jump counts.
Such jumps add up: in `small_clock_jumps_shorten_retention`, 150 jumps of 0.3 s expire a version 35 s into a retention of 60 s.
No local rule can fix this, because a pause of the process gives the same readings. These options were not built:

| Option | Objection |
|---|---|
| A lower `MAX_STEP_MS` | Smaller jumps still add up, and every short stall would hold commits for two rounds of samples |
| Advancing only with a quorum of samples | The time would stop in a partition, which was [an earlier bug](catalog-time-follows-one-clock.md) |
| Holding the time when it gains on the quorum's clocks | Only the leader has samples, so a follower's gain would arrive with its election. Followers would have to lower their time, possibly below what clients have extrapolated |
