# Open: a client's own transaction id is refused once catalog time is ahead

Found by a model testing the operator's tools.

**How it shows.** After a quorum of clocks was over 120 s ahead, a REST write with a UUID of the true time gets
`OutcomeUnknown` and never lands (`own_transaction_id_fails_after_clock_jump`). A restore keeps the offset.
Ids from `POST /v1/transaction-id` and from the native clients work.

**Cause.** The id is below the transaction floor, which follows catalog time.

| Considered, none built | Why not |
|---|---|
| A second floor that follows the wall clocks | They reach the times of ids that have landed and been forgotten, which would land twice |
| Slowing catalog time until the clocks catch up | Clients extrapolate it at full speed, and the check of backfills needs their estimate not to be ahead |
| Shifting a client's id by the offset | An id from the time of the wrong clocks, repeated one offset later, would land twice |
| Keeping outcomes until the wall clocks pass them | It takes memory in proportion to the offset, which has no bound, and cleanup relies on the floor following catalog time |
