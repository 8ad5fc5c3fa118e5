# A primary without the store stalls its tables' compaction and export (open)

**Found by:** a model checking a record of requests suspected it, and another reproduced it.

**Symptom:** During a cut of 170 s all 29 appends landed, but the table was neither compacted nor exported. `pennon status` listed the
failing compaction. Both resume after the cut, the export after a backoff of up to `export_interval_s`.

**Cause:** Only the primary runs these jobs, and placement does not know whether a node reaches the store.

**Fix:** None was tried. Heartbeats would have to report the link, and placement would have to tell one node's outage from the store's,
in which moving tables loses cached rows that nothing can reload.

**Test:** The case `primary_without_store_stalls_export`, which is expected to fail.
