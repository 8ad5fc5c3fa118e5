# A lossless `force-admit` made every later name count as reused

Found by a model testing [an earlier fix](forced-admission-lost-too-much.md).

**Symptom.** REST writes with `base_version` and no `table_id` were refused on every later table.

**Cause.** Each forced admission marked the history of names as incomplete.

**Fix.** It is marked only on evidence of a loss. A forced voter that sees no majority of intact logs skips one
recovery epoch, which every later leader sees in the term. The leader also looks in the bucket for the directory of
a table id that it has not assigned, since a rolled-back disk looks intact. A forced voter no longer starts a
further epoch while it catches up with the leader of its own.

**Tests.** The case `force_admit_refuses_versions_by_name`. `force_admit_forgets_lost_name` covers both kinds of
evidence.

**Cost.** A rolled-back disk can leave no evidence, so the names are now kept
[only with `--trust-disks`](forced-admission-trusts-rolled-back-disk.md).
