# `remove-cache-node` accepted a running node

**Found.** A model testing the operator's tools found it. The command succeeded, and the node rejoined without
its drain.

**Cause.** The removal deletes the node's record, and its next report creates a new one.

**Fix.** The command asks the node for its status, and refuses if it answers. The catalog cannot decide that,
since it lists a stopped node as reachable for `node_timeout_ms`. A running node that the command cannot reach
is still removed, and rejoins.

**Tests.** The case `removal_ends_drain_of_running_node`.

**Cost.** Two status requests.

A model testing the fix removed a node that answered at its URL but was cut off from the voters. The command does not ask such a node, because it would send the
root key to an address that may have a new owner. The manual now says so.
