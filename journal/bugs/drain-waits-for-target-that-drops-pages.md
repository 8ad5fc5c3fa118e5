# A drain waited for a target that drops its pages

Cases: `cache/drain_waits_for_failed_disk.py` and `cache/drain_waits_for_uncacheable_rows.py` (a race). A model found it while testing the rules of [copies.md](../copies.md). No release has it.

**Symptom.** With EIO on one of three cache nodes, the drain of another still held 7 tables after 45 s, and the failed node had copied over 7 GiB of a 370 MB data set. Rows larger than a disk region did the same without a fault.

**Cause.** A draining node gave up the best copy only to a target that was as good, or full. A target that drops pages for another reason reports free bytes, so it stayed deficient and warmed again without a limit.

**Fix.** The leader counts how often a deficient copy has warmed again. A drain stops waiting after one such attempt, and other copies get three. An unreachable draining node still keeps its copy.

**Cost.** Such a drain takes at least 12 s. No other target is tried, so the rows that the target drops are read from the store unless another replica has them.
The counts live in the leader's memory, and a new leader starts at 0. The node's own repairs are not limited by this.
