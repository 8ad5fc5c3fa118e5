# A lost reply to a multipart completion failed a pylance write

**Found by:** a model testing the system on MinIO.

**Symptom:** The store applied a completion, and the connection closed before its reply. The client got 412.

**Cause:** MinIO refuses the node's conditional retry, and the gateway passed that on.

**Fix:** After a failed completion, the gateway compares the object's ETag with the one that its parts give. The object's existence would
not do, as it may be that of a concurrent upload. A store with other ETags that refuses the retry still fails the write.

**Test:** The case `lost_completion_reply_fails_lance_write`.

**Cost:** One store request after a failed completion.

**Open:** A model testing the fix made the store unreachable right after the completion. The client's repeat then finds the object, and gets 412
(`applied_completion_refused_after_outage`). Comparing the ETag there too was not built. It must not let an upload of equal bytes adopt an older file that cleanup is deleting.
