# A slow purge gave up later versions

Found by a model that tested the system.

**Symptom.** Versions after the reported `first_retained_version` were gone, if the transaction lifetime passed between its choice and the purge's commit.

**Cause.** The table's new archive was written from the history in memory, so the commit gave up whatever had left it.

**Fix.** From cluster version 7 on, the commit gives up only the chosen versions. The new archive copies the deltas that have left memory from the old one, into one span.
A closed span was rejected, because no trailer would list its blocks for the next purge. Holding the history in memory has no bound.

**Tests.** `slow_purge_expires_later_versions`.

**Cost.** A slow purge copies the deltas of its duration. Until `upgrade finalize` the old rule applies.
