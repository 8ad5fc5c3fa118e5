# A pause during a drain discarded the node's only copies

**Found.** A model testing the system found it. A draining node was paused for 1.5 s. `pennon drain` reported success, and the
node's tables were read from the store again.

**Cause.** The monitor hid a node that was draining and unreachable from the planner, which took every shard off it and
made the unwarmed targets replicas.

**Fix.** Such a node is hidden only after `replication_delay_s`. Until then it leaves a shard only for a complete copy. When it returns, the
targets warm again: see [copies.md](../copies.md).

**Tests.** `pause_during_drain_discards_only_copies.py` in `cases`, and the model's checkers "the best copy leaves last" and "a drain ends".
The model found a second path in the first form of the fix: a draining node that returned after 5 s was sent to warm again, and a draining node warms nothing.

**Cost.** The drain of a dead node that had the only copy of a shard, or the best of a partly cached one, takes up to `replication_delay_s`.
