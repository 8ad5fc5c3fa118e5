# A follower that lacked the first table never read the owner marker

**Found by:** one failure of `leader_without_store_uses_no_relay` in a full test run, whose logs were not kept.

**Symptom:** The leader and one follower had lost the store, and the other follower had lost the leader. The role did not pass to that follower within 30 s.

**Cause:** A voter read the marker and borrowed a lease only once it had applied the cluster's claim of the bucket. A follower learns of a commit with the
next heartbeat, and the case cuts its link directly after the first create. It then never seemed to reach the store. With the cut before the create, the earlier build
fails in the same way. That the one failure had this cause is an inference.

**Fix:** A follower without the claim reads the marker every 2 s and borrows leases too. It ignores a missing or foreign marker.

**Test:** The case `follower_without_first_table_reads_no_marker`.

**Cost:** One read every 2 s from each follower of a cluster with no table.
