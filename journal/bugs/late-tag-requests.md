# A late DELETE of a deregistration removed a newer tag

Found by a model testing late store requests. The store applied a DELETE 7 s or 60 s late, after the tag had
been created again.

**Cause.** The DELETE had no condition, and the call returned while an attempt was in flight.

**Fix.** The DELETE has `If-Match`, which the store simulator now evaluates as S3 documents. That alone is not
enough: on S3 an ETag is a digest, so it matches again if a later attempt keeps the tag. Each change first
adds a random field to the tag file. MinIO (release 2025-01-20) ignores the condition, so the store client
also records unanswered writes, and the call waits 30 s after one.

What remains needs a request that is over 30 s late: on MinIO a DELETE, and on any store the creation of a tag
that was deleted since. No request condition can stop the second.

**Tests.** `late_delete_removes_tag.py` and `failed_deregistration_removes_tag_late.py` in `tests/cases/loss`.
`test_late_delete_of_a_failed_deregistration_removes_no_tag` sent its DELETE after at most 25 s, and now sends
it after the second call has returned.

**Cost.** Two more reads and one more write for each deleted tag, one tag at a time.
