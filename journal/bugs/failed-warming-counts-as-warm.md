# A node that could not reach its peers counted as warm

**Found.** A model testing the system found it. During a partition between cache nodes, `drain` returned
and the only warm copies were dropped.

**Cause.** Warming treated a peer that did not answer like one that had no page.

**Fix.** Warming fails, and is repeated, while pages are missing and a replica that the catalog reaches
does not answer.

**Tests.** `failed_warming_counts_as_warm.py` in `cases`. It waited for the drains before it ended the
partition, which now cannot finish. It starts them, ends the partition 10 s later, and then waits for
them.

**Cost.** A drain waits for such a partition to end.
