# Two nodes joined each other's delegated loads

Found by a model that tested sharded tables. Case: `delegated_loads_deadlock_at_shard_split`.

## Symptom

A `get` waited for 20 s on idle nodes, with no fault, after the primary of its rows had changed. In `miss-storm.toml`, fetches failed until 21 s after the wipe, beside an idle store.

## Cause

The primary checked its role, and then joined whichever load of the extent was running. That could be its own delegated load, to the node that had asked. Byte extents had the same cycle.
The other extents of a small fragment also held its `Load` memory while they joined a load, which could be a delegated one or wait for that memory.

## Fix

The cache shares delegated and local loads apart, and a peer's request runs only a local one. After a failed delegation, each caller goes on to a local load.
A small fragment's memory is now the permit of its other extents, which they drop when they join a load. [waits-between-nodes.md](../waits-between-nodes.md) has the argument and the other options.

## Tests

That case, `placement_changes_stall_requests`, and `primary_waits_for_no_delegated_load_or_its_memory`.

## Cost

While its role changes, a node can run a load of each kind for one extent.
