# A sole voter with a truncated log reuses archived version numbers (open)

**Found by:** a model testing the operator's tools.

**Symptom:** With its last log segment cut after its sync, the voter starts and gives the next write the number of an archived version. A snapshot of the lost version reads the later rows. No promise covers this, because every disk is rolled back.

**Cause:** A crash can leave the same bytes, so the segment counts as a torn write. Only a forced admission compares the log with the archive.

**Considered, not built:** That comparison at each start of a sole voter. It must precede the first answer, so it would block an ordinary restart during an outage of the store. Today such a restart serves reads: after 0.07 s in one run with the store paused. With a timeout it would miss the fault in an outage, and it never finds unarchived commits. A wrong result of it discards the state, as [happened once](forced-admission-discards-keys-before-restore.md).

**Test:** The case `sole_voter_with_truncated_log_reuses_versions`, an expected failure.
