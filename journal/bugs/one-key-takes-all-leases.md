# One read key could take all leases of a table

Found by a model testing the clients.

**How it showed.** After 1,000 reader leases, an administrator could neither pause compaction nor deregister the
table, even with that key revoked (`read_key_blocks_leases`).

**Cause.** All keys and kinds of lease shared one limit.

**Fix.** A lease records its key. At the limit the leases of revoked keys end, every key may still hold 100, and a
deregistration is always admitted. A limit for each kind was rejected, since one reader would still block the others.
So was ending leases at the revocation, which would make a key rotation expire versions in use.

**Cost.** 33 bytes a lease in catalog format 4. The bound is now 3,101 leases a table.
