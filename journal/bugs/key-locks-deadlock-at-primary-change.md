# Two writes waited for each other's key locks

Found by a model that tested writes. Cases: `primary_change_deadlocks_key_locks` and `cancelled_write_leaks_remote_lock`.

## Symptom

After a drain changed the primary, two writes and all later ones of their keys stood still for up to 120 s.
A write that was cancelled while it waited on the primary, or whose node was paused, blocked its keys for 5 s.

## Cause

A write that loses an attempt waits for its keys on the primary, and keeps them locked on its own node. Nothing ended that wait when the roles changed.
A queued edit kept its lock in the same way while it was forwarded. The release of a remote lock was sent only after its grant.

## Fix

Both sides end the wait once their own metadata names another primary, so no node both waits and is waited for: see [waits-between-nodes.md](../waits-between-nodes.md).
The write asks the new primary after its next lost attempt. A queued edit releases its lock before it is forwarded.
A task owns the remote claim from its request on, and releases it when the write ends. The primary also ends the claims of a node that the catalog reports as unreachable.

## Tests

Those cases, `paused_node_keeps_remote_lock` and `placement_changes_stall_requests`.

## Cost

A write whose wait was ended makes one attempt without the primary's lock.
