# A drain never returned

**Found.** A model testing the system found it. With a table at 86% of a node's capacity, `pennon drain`
of its primary waited although a second copy was warm.

**Cause.** A replacement needed room for a primary, 80%, but the draining node was released only if no
node had room at 95%.

**Fix.** The release applies the same conditions as the replacement.

**Tests.** `cases/cache/drain_never_returns.py`.

**Cost.** Such a table has one copy after the drain.

The case later timed out on a busy machine, for [another reason](warming-is-slow-on-busy-machine.md).
