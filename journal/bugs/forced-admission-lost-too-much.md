# `force-admit` lost more than the missing disks held

Found by a model testing the operator's tools.

**Symptom.** A survivor that missed one probe lost its log. After a rollback, a new table got the id of a lost one,
scans returned lost rows from a cached manifest, the export kept lost rows, and the archive could not be restored.

**Cause.** A forced voter used only the last round of probes. Nothing told the catalog that its log might be behind
the bucket. Generated files were cached on disk by table id and version.

**Fix.** A forced voter requires the logs of the peers that answered within 10 s before the command, or since.
It raises the term to a later million, which Raft makes durable and passes to every later leader. A flag
in the vote reply would be lost if that leader crashed, and a probe by each new leader would slow every failover.

A leader in a new million compares its state with the archive before it serves. If the archive is ahead,
it restores from it. A refusal to serve would only make the operator do the same by hand. In either case
it skips the table ids that lost entries may have used. Generated files are cached under a key of the process.

**Tests.** The cases `force_admit_*`, and `tests/catalog/restore.rs`.

**Cost.** After a forced admission the catalog needs the store before it serves, and a log that is behind the archive
gives every table a new id. A restarted cache node generates manifests again (unmeasured).
