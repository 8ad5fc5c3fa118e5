# A permanent refusal got `OutcomeUnknown` until its id expired

**Found by:** a model testing the fix of [recorded refusals](read-key-decides-transaction-outcome.md).

**Symptom:** A first attempt with its caller's transaction id, and a read key or an oversized body, got `OutcomeUnknown`, as did each repeat.
`16d2364` answers `PermissionDenied` or `LimitExceeded`.

**Cause:** Both kinds were definite only as the recorded outcome of the id, and nothing recorded them.

**Fix:** They are definite unless the id has landed or has expired (`Query::MayHaveLanded`), that lookup fails, or the same native client
has an unresolved call with the id. The same holds for the `TableNotFound` of a read key's REST command. A read key's refusal is not recorded.

**Test:** The cases `permanent_refusal_is_repeated_until_timeout`, `early_error_denies_rest_repeat` and `refusal_with_own_id_stays_unknown`,
and `repeat_of_an_unknown_outcome_is_not_reported_as_a_definite_failure`.

**Cost:** One catalog query for each such refusal. With a node that lacks the query, the outcome stays unknown.
Another attempt [can land after the refusal](write-lands-after-early-refusal.md).
