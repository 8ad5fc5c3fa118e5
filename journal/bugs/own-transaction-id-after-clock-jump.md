# A client's own transaction id was refused once catalog time was ahead

Found by a model testing the operator's tools.

**How it shows.** After a quorum of clocks was over 120 s ahead, a REST write with a UUID of the true time got
`OutcomeUnknown` and never landed (`own_transaction_id_fails_after_clock_jump`). A restore keeps the offset.
Ids from `POST /v1/transaction-id` and from the native clients worked.

**Cause.** The id is below the transaction floor, which follows catalog time.

**Fix.** No floor is lowered. An id that Pennon issues has a 16-bit mark, and the catalog keeps up to 64 ranges that cover the
timestamps of all other ids that it has forgotten. An unmarked id of the wall time outside those ranges has never had an outcome, so
a REST node has it admitted for one lifetime. An upgrade or a restore covers everything below its floor, and the ids of
earlier clients have no mark. Both can only cause a refusal.

**Tests.** That case, `own_transaction_id_lands_twice_after_clock_jump`, and `id_below_the_floor_is_admitted_unless_it_may_have_been_forgotten`.

**Found by a model testing the fix.** A forced admission that restored the archive kept the survivor's admissions and renewals, so an id whose
commit was archived landed again (`admitted_id_lands_twice_after_force_admit`). A restore now ends them. Still open: one random id in 32,768 has
the mark, and is refused as before (`own_id_with_issue_mark_is_refused`). A longer mark would leave issued ids too few random bits.

**Cost.** Issued ids have 58 random bits. While catalog time is ahead, an own id takes one more log entry, at most 8,192 are
admitted in a lifetime, and such a write that omits columns conflicts with a backfill for the length of the offset.

| Considered, not built | Why not |
|---|---|
| A longer mark | Every id that Pennon can issue is also a valid id of a client's own, so some are always refused. Each further bit of the mark doubles the collisions of issued ids on every cluster, and the chance that a conflicting `version/create` is taken for a repeat and acknowledged |
| Issuing version 8 UUIDs, with no mark | It is exact, but the docs of 16d2364 say that `POST /v1/transaction-id` returns version 7 |
| Recording the forgotten issued ids too | They cover every timestamp since the jump, which the true time reaches one offset later |
| A second floor that follows the wall clocks | They reach the times of ids that have landed and been forgotten, which would land twice |
| Slowing catalog time until the clocks catch up | Clients extrapolate it at full speed, and the check of backfills needs their estimate not to be ahead |
| Shifting a client's id by the offset | An id from the time of the wrong clocks, repeated one offset later, would land twice |
| Keeping outcomes until the wall clocks pass them | It takes memory in proportion to the offset, which has no bound, and cleanup relies on the floor following catalog time |
