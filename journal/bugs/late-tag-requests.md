# A late DELETE of a deregistration removed a newer tag

Found by a model testing late store requests. The store applied a DELETE 7 s or 60 s late, after the tag had
been created again.

**Cause.** The DELETE had no condition, and the call returned while an attempt was in flight.

**Fix.** The DELETE has `If-Match`, which the store simulator now evaluates as S3 documents. That alone is not
enough: on S3 an ETag is a digest, so it matches again if a later attempt keeps the tag. Each change first
adds a random field to the tag file. MinIO (release 2025-01-20) ignores the condition, so the store client
also records unanswered writes, and the call waits 30 s after one.

That left requests that are over 30 s late: on MinIO a DELETE, and on any store the creation of a tag that was
deleted since. No request condition stops either. The DELETE is now presigned, and expires after 20 s on the
store's clock. A new tag is a multipart upload, whose id is void once it is completed or aborted. A model
replayed every tag request of a deregistration against MinIO 23 s later. Before, one tag was removed and one
came back. Now the DELETE gets 403 and the completion 404.

No client can cancel a DELETE that a store has authenticated, and then applies without its condition
(`authenticated_delete_removes_tag`). The node closed the connection after 5 s, and so discarded the only proof that the request
was over. It now keeps the connection for up to an hour, and no deregistration on that node hands over the directory before the answer.
The case's store used to apply the DELETE only after the call had returned, which no call that waits can pass. It now does so after 50 s, and answers.

That knowledge was in one process, so a repeat on another node, or a purge, went ahead (`held_delete_outlives_repeated_deregistration`,
`held_delete_outlives_drop`). The node's own retry also deleted the object beside the held request, which for a fence frees the key for Lance's next
commit. Every conditional DELETE now has an intent in the bucket, and a key has one DELETE in flight at most.

| Option | Result |
|---|---|
| A lease in the catalog | Not built. A restore ends it, and the DELETEs of a registration have no table |
| An intent that its node renews | Not built. A paused node stops renewing, while its connection stays open |
| An intent that outlasts the connection's timeout | Chosen. A crash within the four requests between its creation and its removal delays that table's deregistration or purge by 76 minutes |

What remains needs a store that ignores the condition, and applies the request over 10 s after the connection was lost, or 76 minutes after the node was. No server
can fix that: a lost request and a held one look the same, the tag must be absent, only a DELETE does that, and Lance may create the key at any later
time. The manual's page for the bucket states it. A node whose clock is ahead of the store's cannot sign so short an expiry, and [keeps its intent longer](delete-outlives-intent.md).

| Attempt | Result |
|---|---|
| Overwrite the file with an empty one, `{}` or `null` | pylance fails to list the tags, and refuses to create that one again |
| Delete one version of the object | In a MinIO bucket without versioning, its id is `null` for every write |
| `DeleteObjects` with an ETag | MinIO deleted the file although the ETag differed |
| Keep the table frozen until the DELETE is answered | Built only while the connection lasts. No answer comes once it or the node is lost, so the table could never leave |

**Tests.** `late_delete_removes_tag.py` and `failed_deregistration_removes_tag_late.py` in `tests/cases/loss`.
`test_late_delete_of_a_failed_deregistration_removes_no_tag` sent its DELETE after at most 25 s, and now sends
it after the second call has returned. `test_late_creation_of_a_failed_deregistration_restores_no_tag` and
`test_store_refuses_a_late_delete_whatever_its_condition` cover the later requests.

**Cost.** Two more reads and one more write for each deleted tag, one tag at a time. A new tag takes three writes, a
conditional DELETE two more listings, a read and two writes, and a deregistration or the purge of a table with tag files lists the multipart uploads.
