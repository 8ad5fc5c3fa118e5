# A shared load denied a version that had been committed

Found by a model checking a record of requests.

**Symptom.** While one client polled a node's gateway for the next version, others got 404 for its manifest after
the commit's acknowledgement. Listings omitted it, so pylance opened an older version by URI.

**Cause.** Their requests joined the poller's load, whose read barrier preceded the commit. Deletion files and the
size of an uploaded object were shared in the same way.

**Fix.** A request that has joined a load and is told that the source does not exist loads once more. Every load
that it can then join started after it.

**Tests.** The case `gateway_denies_committed_version`, and `earlier_load_cannot_report_that_a_recent_source_is_absent`.

**Cost.** A second lookup for concurrent requests of an absent file. Unmeasured.
