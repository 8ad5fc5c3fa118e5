# A leader that alone was cut off from the store kept its role

**Found by:** a model testing partitions.

**Symptom:** Reads of a tagged version and the list of versions failed for as long as the partition lasted.

**Cause:** Only the leader reads the archive. It borrowed the other voters' ownership leases, and nothing made it hand over.

**Fix:** Each voter counts its reads of the owner marker. A leader whose count has not risen for about 12 s, while another voter's has,
transfers the leadership, as it does when no cache node reaches it. Half of that time lets it recover from an outage of all voters.

**Tests:** The case `leader_without_store_keeps_role`.

**Cost:** One more request type between voters. It caused [a further bug](leadership-alternates.md).
