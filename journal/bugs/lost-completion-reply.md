# A lost reply to a multipart completion failed a pylance write

**Found by:** a model testing the system on MinIO.

**Symptom:** The store applied a completion, and the connection closed before its reply. The client got 412.

**Cause:** MinIO refuses the node's conditional retry, and the gateway passed that on.

**Fix:** After a failed completion, the gateway compares the object's ETag with the one that its parts give. The object's existence would
not do, as it may be that of a concurrent upload. A store with other ETags that refuses the retry still fails the write.

**Test:** The case `lost_completion_reply_fails_lance_write`.

**Cost:** One store request after a failed completion.

## After an outage

A model testing the fix made the store unreachable right after the completion. The client's repeat then found the object, and got 412.
Comparing the ETag there too failed on the simulator, whose ETags are not digests.

The gateway now remembers for 300 s that it found the key absent and sent the completion. A repeat that finds an object aborts the upload, so that
it can overwrite nothing, and completes it again. The store's success, or the ETag, then shows that the object is this upload's.
It cannot be an older file that cleanup is deleting. A repeat on another node, or after a restart, still gets 412.

**Test:** The case `applied_completion_refused_after_outage`.

**Cost:** Two more store requests for such a repeat. If the object is another upload's, the repeat can get 404 instead of 412.

A model testing that fix found that it missed manifests over 5 MiB, which a failed completion deleted at once. After a transient
error they now stay for the 5 minutes in which it can be repeated (`manifest_completion_refused_after_outage`).
