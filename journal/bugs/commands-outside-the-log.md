# Three operator commands reported the wrong outcome

**Found by:** a model testing the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `remove-voter` removes the voter, and exits with "not a member" | Raft changes the members outside the catalog's records, so the repeat had no outcome | From cluster version 7 on, one record before the change checks the key and the deadline, and one after it holds the outcome | `repeated_removal_of_a_voter_gets_its_first_outcome` |
| `upgrade finalize` succeeds just after a cache node has died | It used the last heartbeat | It waits up to 2 s for a new one from each node. With nothing to finalize it succeeds, so a repeat is not refused | `test_finalization_is_refused_right_after_a_cache_node_has_died` |
| `restore` exits after 60 s while the leader goes on | The client's write timeout | It repeats an unknown outcome for up to an hour. The leader reads 256 tables at a time, and read 32 | The case `large_restore_exits_with_failure` |

**Cost:** Two log records for a removal, and about 150 ms for a finalization.

**Not covered:** `add-voter` has no recorded outcome, because it can outlast a transaction id. Its repeat succeeds, but one that is delayed past a removal adds the node again if that still runs.
