# Tables that were created at once were in no cache

**Found.** A model testing the system found it. Of 300 tables that were created from 300 threads, many were read from the store at their first fetch.

**Cause.** A fill had one attempt, which both replicas refused while their memory for messages was full. The creating node was no replica, so no
repair had a source.

**Fix.** Such a node caches the rows as unplaced, and sends them again from its cache, four extents at a time, for up to 30 s.

**Tests.** `concurrent_creates_cache_no_copy.py` in `cases`.

**Cost.** A commit whose fill has failed also waits for that local insert.
