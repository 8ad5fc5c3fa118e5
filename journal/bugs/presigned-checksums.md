# The gateway ignored the checksum of a presigned PUT

**Found by:** a model testing Lance clients.

**Symptom:** A corrupt body was stored although the URL had its checksum, and a completion with no parts
created an empty object.

**Cause:** Only headers and trailers were verified, and the list of parts was not checked.

**Fix:** Digests in the query are verified, conditions there are refused, and a completion needs a part.

**Tests:** The case `gateway_ignores_presigned_checksum`.

**Cost:** None.
