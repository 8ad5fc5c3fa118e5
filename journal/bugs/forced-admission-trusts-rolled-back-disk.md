# `force-admit` kept the table ids although a rolled-back disk had lost commits

**Found by:** the model that fixed [the same bug for emptied disks](forced-admission-keeps-table-ids.md).

**Symptom:** A snapshot of a lost version deleted a later row, which had the same version number and row id.

**Cause:** A majority of intact logs counted as proof that nothing was lost, but a rolled-back disk looks intact.

**Fix:** Every forced admission counts as a loss, and gives the tables new ids. Only the operator can know that no disk was
rolled back, and `--trust-disks` asserts it. Evidence of a loss overrides that flag.

| Considered, not built | Why not |
|---|---|
| Looking for the data files of lost commits | A delete or a rename has none |
| Asking the cache nodes for the last entry that they saw | They forget it in a restart, and the log may lack the node that saw it |
| Recording inode numbers in the log | A snapshot of the block device keeps them |
| The recovery epoch in every handle | A REST client has only the table id and the version |
| No flag | With three voters, a restart during another's outage could not be ended without emptying every cache |

**Tests:** The case `force_admit_misses_rolled_back_disk`. `force_admit_refuses_versions_by_name` gives the flag rightly, and
`force_admit_forgets_lost_name` and `force_admit_leaves_stale_cache_node` give it wrongly.

**Cost:** Without the flag, a forced admission that loses nothing also ends handles and leases, starts the caches cold, and
makes every name count as reused. A native write in flight gets `OutcomeUnknown` at its timeout.
The protocol has two new requests, and no stored format changes.
