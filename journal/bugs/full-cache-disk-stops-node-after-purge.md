# A full cache disk failed every purge

Found by a model that tested the system.

**Symptom.** The purge failed with `No space left on device`, and the node never became ready after a restart.

**Cause.** The erasure failed if it could not write `last-purge`.

**Fix.** That is a warning. Without the record, the next start erases again.

**Tests.** `full_cache_disk_stops_node_after_purge`.

**Cost.** Such a node drops the pages of purged tables at each start.
