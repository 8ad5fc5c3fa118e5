# Voters with slow disks elected nobody

Found by a model testing the operator's tools.

**Symptom.** Five voters with 900 ms syncs had no leader for as long as the disks were slow.

**Cause.** An election takes four syncs in sequence, and each was longer than the election timeout.

**Fix.** A node that has waited for the sync of a vote grants and sends no pre-vote for three times that long, or
until it has a leader. Longer fixed timeouts would slow every failover.

**Tests.** The case `slow_disks_prevent_election`.

**Cost.** If a candidate crashes during such an election, the next starts up to 15 s later.
