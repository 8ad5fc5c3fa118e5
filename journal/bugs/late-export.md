# A late export blocked Lance's cleanup of a deregistered table

Found by a model testing late store requests. The read-only manifest of a background export landed after the
deregistration.

**Cause.** A deregistration ignored running exports.

**Fix.** The catalog knows the version of each unfinished export, so the deregistration writes a writable
manifest at that key, and the late PUT fails its condition. An export with an unanswered PUT counts as
unfinished. Waiting for the export's lease was not built: after a crash it lasts 900 s.

**Tests.** `tests/cases/retention/late_export_blocks_lance_cleanup.py`.

**Cost.** A deregistered table may have one more old version.
