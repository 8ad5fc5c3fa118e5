# An upload took any object of its size for its own

**Found by:** a model reading the code.

**Symptom:** A multipart completion that got 404 or 412 succeeded if the key had an object of equal size. Merged files have random names, but an archive
object or a tag file can have another writer. Two tag files often differ only in one digit of the version. No request had a checksum, and payloads are
unsigned, so only TLS and TCP protected a body. A completion that got 409 was repeated until the timeout, although S3 wants a new upload.

**Fix:** The upload hashes its bytes, and compares the object's. Every PUT and part has a CRC64NVME checksum, and `BadDigest` is retried. After a 409, a
tag file is uploaded again, a merge or an archive round fails with `Unavailable` and runs again, and a gateway client gets the 409.

| Rejected, on paper | Why |
|---|---|
| The ETag of the parts | It is no digest under SSE-KMS, or on the simulator |
| A random id in the object's metadata | It would save the read, but that happens only after a lost reply, and an equal object of another attempt is as good |
| SHA-256 | A cryptographic hash on every commit's path, for the same protection against damage |
| Keeping the parts for a 409 | An upload's memory would have no bound |

**Tests:** `crates/pennon-store/tests/store/uploads.rs`, and the conformance suite on the simulator and MinIO 2025-01-20. Nothing was run on Amazon S3.

**Cost:** One CRC of each body, and one XXH3 of each streamed file; neither was measured. A part's ETag in the gateway is longer.

**A fault that the simulator's 409 revealed:** the gateway deleted the `.txn` file of a Lance commit's earlier attempt just before it completed
the next one, which voided that upload. Every retry of a transaction over 5 MiB then failed, as it would on Amazon S3. The gateway now deletes
the file before it creates the upload. The cases `large_lance_commit_cannot_retry` and `large_lance_commit_retry_needs_upload_record` showed it.
