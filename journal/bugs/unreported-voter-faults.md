# A voter did not report three faults

Found by a model testing the operator's tools.

**Symptom.** A voter whose disk could not hold the leader's snapshot tried again in silence. One with a log entry
of a newer format campaigned, wrote to the log and aborted. One with another `cluster_secret` said only that its
peers did not answer.

**Cause.** The write error went only to the leader, an entry's version was first read when it was applied, and
probes discarded their errors.

**Fix.** A failed write of a received snapshot stops the node. The versions of all entries are checked at the
start. A refused handshake is logged on both sides, and named in the reason for waiting.

**Tests.** The cases `full_disk_during_snapshot_is_silent`, `wrong_cluster_secret_not_reported` and
`unknown_entry_version_aborts_voter`. The last now changes version 4 to 5, since 4 has become the current one.

**Cost.** One pass over the log in memory at each start (unmeasured).
