# An interrupted multipart completion could not be repeated, or left a manifest

**Found by:** a model reading the code.

**Symptom:** A client that disconnected during a completion got 412 for its repeat. If the store applied the completion of a staged
manifest and answered with an error, the object stayed in `_versions/`, where cleanup ignores it.

**Cause:** The gateway recorded a completion, and scheduled the manifest's deletion, only after the store's success, in the request's own task.

**Fix:** The store's completion runs in a detached task, under a lock that a repeat waits for. A staged manifest is deleted after a failed
completion, and again after 300 s. A node that crashes before that still leaves it.

**Tests:** The cases `cancelled_completion_refuses_repeat` and `failed_completion_leaves_staged_manifest`.

**Cost:** Concurrent repeats of one completion run in sequence.
