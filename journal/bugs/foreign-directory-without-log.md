# A foreign directory without a log or snapshot joined the cluster

**Found by:** a model reviewing an exemption in the simulation's checker.

**Symptom:** A voter started on another cluster's directory, which had no snapshot and had lost the start of
its log. It joined as an empty voter and overwrote the directory, although it should wait.

**Cause:** Recovery read the `cluster-<id>` marker only if the directory had a snapshot.

**Fix:** It reads the marker whenever the log names no cluster. The checker has no exemption.

**Tests:** `directory_of_another_cluster_does_not_join_without_log_and_snapshot`.

**Cost:** To reuse a directory, the operator must empty it. Deleting its logs and snapshots is not enough.
