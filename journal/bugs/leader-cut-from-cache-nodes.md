# A leader that no cache node reached kept its role

Found by a model testing the cluster under partitions.

**How it showed.** No commit landed until the partition ended (`leader_cut_from_cache_nodes`).

**Cause.** Only a lost quorum of voters ended a leadership.

**Fix.** After 750 ms without a cache node's request, the leader asks the other voters whether cache nodes are
searching for a leader there, and transfers its role to one that says so. Stepping down on silence alone was
rejected: the role would circle while all cache nodes are down.

**Cost.** Two small requests every 150 ms while no cache node reaches the leader. A leader that some cache nodes
still reach stays, and the others fail their requests over.
