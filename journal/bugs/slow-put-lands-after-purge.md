# A slow PUT wrote an erased row again

Found by a model that tested the system.

**Symptom.** The store applied the losing attempt of a PUT 15 s late, after a purge had returned.

**Cause.** Nothing recorded a losing hedge, or an unconditional PUT that had timed out.

**Fix.** The store client records both. From cluster version 7, before the commit of a purge, each cache node waits for its running PUT attempts, and for
`LATE_WRITE_LIFETIME` after each unanswered one under the table's location or the shared prefix. It is a step of its own, so that a store that keeps dropping requests costs one such wait.

**Tests.** `slow_put_lands_after_purge`.

**Cost.** Two short locks for each PUT attempt. A purge takes up to 30 s longer after an unanswered PUT.

**Not covered.** The late PUTs of a process that has since restarted, and those of the catalog leader.
