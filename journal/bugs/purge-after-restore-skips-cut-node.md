# A purge after a restore skips a cache node that has not joined again

Found by a model that tested the system.

**Symptom.** The purge returns, and the node keeps the row on its disk and serves it at a pinned version.

**Cause.** A purge asks the cache nodes in the catalog's metadata, and a restore imports none.

**Open.** No fix was attempted. A restore could import the archived cache nodes as unreachable, so that a purge names them until they join or are removed.
That also changes placement, `upgrade finalize` and the reuse of node ids after every restore, and needs its own tests.

**Tests.** `purge_after_restore_skips_cut_node`, an expected failure.
