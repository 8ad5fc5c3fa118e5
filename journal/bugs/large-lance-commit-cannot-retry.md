# A Lance commit with a transaction of over 5 MiB could not be retried

**Found by:** a model testing the fix for [large transactions](large-lance-transaction.md).

**Symptom:** After another writer had taken its version, pylance's retry failed with status 412. Nothing was lost.

**Cause:** Each attempt uploads the transaction under one name. The gateway stores a multipart upload, ignores its DELETE, and refused
to overwrite it.

**Fix:** A handle's upload replaces its own transaction file. A rebase changes the contents, so the file is no longer
cached, and the translation reads it from the store. Replacing any transaction file would let a writer change those of a registered table.

The first fix relied on the handle's uncommitted uploads. A model showed that they omit the file after 4,096 others, or after another
thread's commit. A handle now records its last 64 transaction files apart.

**Tests:** The cases `large_lance_commit_cannot_retry` and `large_lance_commit_retry_needs_upload_record`.

**Cost:** One DELETE for each such retry, and one HEAD and GET for a transaction of over 20 MiB.
