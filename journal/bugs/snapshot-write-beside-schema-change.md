# A snapshot's update conflicts with a change of another column (not a bug)

**Found.** By a model testing the clients. `snapshot.update` got `Conflict` after a drop, rename or null add of a column
that it did not write, as on 16d2364. The docs promised both that and the opposite.

**Cause.** The catalog lets every schema change conflict with older base versions, since it does not know a write's columns.

**Failed attempt.** In dd4155b the node checked after such a conflict that each of those commits had kept all rows, the files of the
remaining fields and the written columns, and then repeated the write from the last of them. The independent check of edits
reported 20 missed conflicts in its first run, since it holds the product to the released rule that a schema change conflicts with
every older base version. That rule is the safe one: the node knows which columns a write gives, but not which ones its caller
read, and a rename can give such a name other values. The attempt is reverted.

**Decision.** The fault was in the docs. At 16d2364 both the rules of conflicts in `docs/writes.md` and the table in
`docs/lance.md` say that a change of columns conflicts with every older base version. The opposite sentence is part of
the rule for omitted columns, and now says that it holds only without a base version. The rejection is clear and retryable.

**Test.** `test_snapshot_update_conflicts_with_every_schema_change`, whose first four variants fail with the attempt.

**Cost.** The caller retries from a new snapshot.
