# A forced admission discarded the keys and namespaces from before a restore

Found by a model testing [an earlier fix](forced-admission-hides-archive.md).

**Symptom.** A restore fenced a running cluster, and was interrupted. After `force-admit --trust-disks`, the new
cluster's own API keys and namespaces were gone.

**Cause.** The recovery took the fenced cluster's last archive object for one that is ahead of its own log, and replaced
the state instead of merging into it.

**Fix.** No metadata version of a cluster is below its first table id. An object with a lower one is therefore another
cluster's, and is merged as by a repeated restore.

Both numbers derive from a time in seconds, so that missed a fenced cluster that was forced later or whose clocks were
ahead. The recovery now also follows `previous_object_id`, which never leads from one cluster's object to another's. A
chain that reaches an object from before the new cluster's creation is another cluster's.

**Limit.** By the code, neither test recognizes such a cluster if it wrote its first object, or 64 objects, after
the new one's creation. `pennon restore` refuses if it sees any of them, so all must follow its check. This was not
reproduced. The writer's cluster id in the object would be exact, but is a format change. Merging in doubt would bring
revoked keys back.

**Since format 6** the object has [its writer's cluster id](../recovery.md), which has replaced both tests and removed the limit.

**Tests.** The cases `force_admit_discards_keys_from_before_restore` and `force_admit_of_both_clusters_discards_keys`.
One run with the fenced cluster's clocks 40 s ahead lost the key before the second fix, and one kept it afterwards.

**Cost.** Until then, this recovery read up to 64 more trailers.
