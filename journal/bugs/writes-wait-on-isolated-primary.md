# Native writes waited for a primary that had lost the catalog

Found by a model that tested partial partitions. Case: `writes_wait_on_isolated_primary`.

## Symptom

When a zone was cut off from the other nodes but not from the clients, no write of its tables landed for 3.7 s. The promise is 2 s.

## Cause

The primary answered pings, so the client did not repeat the write elsewhere. The node held it for `barrier_timeout`, which rides out an election.

## Fix

The reply to a ping says for how long no leader has answered the node's heartbeats. From 650 ms on, the client pings the next node, and repeats the write there if that one has a leader.
A first version reported the end of the session, which comes only after 5 s when packets are dropped.
A node that has forwarded a write stops waiting once the catalog reports the primary as unreachable. Older clients ignore the reply's body, and older nodes send none.

Not taken: a shorter wait on the node, which cannot tell its isolation from an election, and would refuse every write during one. Nor the routing map of another node, which is late by an election and `node_timeout_ms` if the leader was in the zone.

## Cost

No further ping while the primary has a leader. During an election, a late write pings a second node, and is repeated on it if that is an older node.
