# A pause of 2 s discarded a node's only copies

**Found.** A model testing the system found it. With one copy of most tables, a node that had been silent for 2 s freed
its pages when it returned, and the tables were read from the store again.

**Cause.** Each of its shards had got an empty stand-in, which was listed first. The planner knew nothing of what a
copy holds, took the warm node for the second copy, and dropped it as surplus.

**Fix.** Nodes report what they hold, and one function removes replicas by it: see [copies.md](../copies.md). The leader
also remembers each stand-in, which counts as empty until its node reports it. A stand-in displaces second copies only as it fills.

**Tests.** `short_pause_discards_only_copies.py` in `cases`, and the model's checker "the best copy leaves last".

**Cost.** A new field in the load report. A surplus copy leaves only once all replicas have reported.
