# A Lance commit with a transaction of over 5 MiB could not be retried

**Found by:** a model testing the fix for [large transactions](large-lance-transaction.md).

**Symptom:** After another writer had taken its version, pylance's retry failed with status 412. Nothing was lost.

**Cause:** Each attempt uploads the transaction under one name. The gateway stores a multipart upload, ignores its DELETE, and refused
to overwrite it.

**Fix:** A handle's upload replaces its own uncommitted transaction file. A rebase changes the contents, so the file is no longer
cached, and the translation reads it from the store. Replacing any transaction file would let a writer change those of a registered table.

**Tests:** The case `large_lance_commit_cannot_retry`.

**Cost:** One DELETE for each such retry, and one HEAD and GET for a transaction of over 20 MiB.
