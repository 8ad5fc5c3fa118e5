# An expired build commits as a Lance client

**Symptom.** A model found it. A worker that resumed after its claim had expired brought back a dropped index [`expired_build_revives_dropped_index`].

**Cause.** The gateway recognized a worker only by a running build.

**Fix.** A worker's user agent says what it is. Without a running build, its manifest is refused, and its index files are deleted as they arrive.

**Cost.** None.
