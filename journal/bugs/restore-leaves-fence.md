# A restore left a deregistered table fenced

Found by a model testing the fix in `crashed-deregistration.md`. A deregistration failed at its last PUT, and every
catalog disk was lost before the next round of cleanup. The directory stayed read-only.

**Cause.** The archive omitted deregistered tables, so the restored catalog did not remove the fence.

**Fix.** The trailer lists the location, version and timestamp of each until cleanup has forgotten it. A restore
imports them as deregistered tables. Removing the fences during the restore was rejected, as one refused PUT would block it.

**Tests.** The case `restore_leaves_deregistered_table_fenced`.

**Cost.** A field in the trailer of format 4.
