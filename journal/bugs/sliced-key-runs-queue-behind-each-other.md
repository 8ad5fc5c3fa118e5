# The builds of sliced key runs queued behind each other

A model saw one fetch wait for 63 s in the stage `index`, and suspected `slicing_locks`. That run was not reproduced, so this is a likely cause and not a proven one.

## Cause

The builds of a node took one of four locks, by a hash of their rows, and held it across the store's reads. The first build of some rows cached the node's other slices, and the next ones found those.
A slice that the node no longer held, or that the cache had evicted, was not found. Each of up to 64 builds then read the whole key column again, one after another, and other tables' builds waited behind them.
The locks closed no cycle: their holders waited only for loads.

## Fix

Concurrent builds of the same rows share one load of the whole runs, and each cuts its slice from that. A semaphore of four replaces the hashed locks, so the bound on memory is the same, and unrelated builds do not collide.

## Tests

`concurrent_builds_of_uncached_slices_read_the_key_column_once`.

## Cost

None is known.
