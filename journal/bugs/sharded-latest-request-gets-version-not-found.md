# A sharded request without a version gets VersionNotFound

Case: `cache/sharded_latest_request_gets_version_not_found.py`, an expected failure. A model found it.

**Symptom.** On a sharded table with `retention_s=0`, nodes with `history_s=0` and concurrent writes, some `take` and `increment` requests failed with `VersionNotFound`, which is not retryable. None named a version.

**Cause, by reading.** `sharded_fetch.rs` in `pennon-client` and `tables/key_shards.rs` in `pennon-server` pin the version of the first reply, or of the local index, for the other shards. If it expires first, the error reaches the caller.

**Open.** No fix was tried, for lack of time.
