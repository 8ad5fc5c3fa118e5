# Documented membership changes stalled or stopped a node

Found by a model testing the operator's tools.

**Symptom.** A change of address never finished, and the old machine's return stopped the new one. Two overlapping
removals lost the quorum. A new voter took the id of a cache node.

**Cause.** A voter knew one address for each peer, and looked for duplicates at its first address for ever. The
quorum check and the change were not atomic. Only a cache node's join compared the two roles.

**Fix.** A silent peer is tried at the address that it has announced, or at which it answers another voter
(`addresses.rs`). Of two processes with one id, the one to which the peers send stays. A lock serializes
membership changes, and `add-voter` refuses the id of a cache node.

**Tests.** The cases `readdressed_voter_never_ready`, `old_machine_stops_readdressed_voter`,
`overlapping_removals_lose_quorum` and `added_voter_takes_cache_node_id`.

**Cost.** Each voter probes its peers every 690 ms.
