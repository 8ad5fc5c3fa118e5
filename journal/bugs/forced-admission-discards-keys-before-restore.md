# A forced admission discarded the keys and namespaces from before a restore

Found by a model testing [an earlier fix](forced-admission-hides-archive.md).

**Symptom.** A restore fenced a running cluster, and was interrupted. After `force-admit --trust-disks`, the new
cluster's own API keys and namespaces were gone.

**Cause.** The recovery took the fenced cluster's last archive object for one that is ahead of its own log, and replaced
the state instead of merging into it.

**Fix.** No metadata version of a cluster is below its first table id. An object with a lower one is therefore another
cluster's, and is merged as by a repeated restore.

**Still open.** Both numbers derive from a time in seconds. If the fenced cluster was created, restored or forced at
about the new cluster's creation time or later, as under clocks that are ahead, its last object still replaces the
state. The case `force_admit_of_both_clusters_discards_keys` shows it. The writer's cluster id in the object would be
exact, but is a format change, and was not tried. Merging in doubt would bring revoked keys back.

**Test.** The case `force_admit_discards_keys_from_before_restore`.

**Cost.** One more read of the archived catalog in this recovery.
