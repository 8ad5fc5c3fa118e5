# An attempt was refused although another attempt of its write landed

**Found.** A model testing the system found it. Two attempts of a REST write by name overlapped an overwrite.
One landed, and the other got `InvalidInput` with the advice to use a new transaction id, which duplicates the rows.

**Cause.** An attempt looked for an earlier outcome only when it resolved the name. If there was none yet, two
attempts could choose different tables, and the catalog refuses an id on a second table.

**Fix.** Before a write by name reports a definite error, it looks for an outcome on another table, as a new repeat
would. If that table had the name, the catalog compares the digests and returns the outcome or the refusal. A node
that has no digest (it forwarded the write, or the body is JSON) answers `OutcomeUnknown`, and the next repeat gets
the outcome. Whether `TableNotFound` becomes `Conflict` now depends on the table of the first outcome, not on the one
that the repeat resolved.

Matching across tables in the catalog was rejected: a rejection in the log does not say whether its request named
the table, and a write by table id must never get another table's outcome.

**Tests.** The case `stalled_attempt_is_refused_although_write_lands`, and
`test_stalled_attempt_gets_the_outcome_on_the_next_table_only_if_it_matches`.

**Cost.** One catalog query for each refused REST write without `table_id`. Unmeasured.
