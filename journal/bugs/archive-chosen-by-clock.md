# A clock chose the archive of a restore

Found by a model testing the operator's tools.

**Symptom.** A cluster with a slow clock was passed over for its predecessor, and the archive of one with a fast
clock could not be restored until that time had come.

**Cause.** Object ids were clock values, and were compared across clusters.

**Fix.** A new cluster logs the highest id in its bucket, and its own ids start above it. A restore raises them
and the table ids above those that it has read. It is refused only if an object is newer than both that
id and the cluster. Dropping this refusal would let a mistaken restore stop a busy cluster.

**Tests.** The cases `restore_selects_older_cluster` and `future_archive_blocks_restore`.

**Cost.** One listing of the archive when a cluster is created.
