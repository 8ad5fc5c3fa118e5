# A snapshot's update conflicted with a change of another column

**Found.** By a model testing the clients. `snapshot.update` got `Conflict` after a drop, rename or null add of a column
that it did not write, as on 16d2364. The docs promised both that and the opposite.

**Cause.** The catalog lets every schema change conflict with older base versions, since it does not know a write's columns.

**Fix.** After such a conflict the node checks that each of those commits kept all rows, the files of the remaining fields
and the written columns, and that no other commit wrote one of the keys. It then repeats the write from the last of them.
A node that has truncated its history past the base version still reports the conflict.

**Test.** `test_snapshot_update_conflicts_only_with_a_schema_change_that_concerns_it`.

**Cost.** Such a write is converted twice. Other writes do nothing more.
