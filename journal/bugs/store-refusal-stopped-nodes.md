# A refused PUT stopped nodes

Found by a model testing [an earlier fix](copy-of-the-bucket.md).

**Symptom.** If the leader changed while the store answered PUTs with 403, every cache node exited. So did a voter
that started meanwhile.

**Cause.** The check of the bucket writes a token after each change of leader, and took every permanent error for a
wrong setting.

**Fix.** The check waits out refused writes, and probes the listing only once in a process. Wrong credentials still
fail the first read.

**Tests.** The case `store_refusal_stops_cache_nodes`.

**Cost.** A node whose credentials allow only reads logs the refusal and waits, instead of exiting.
