# A read key could renew or release a compaction lease

Found by a model reading the manual against the code.

**Cause.** The cache node does not know the kind of a lease, so it asked only for the permission to read.

**Fix.** The catalog checks the key's grant against the kind. No API key but the root key can use a deregistration's lease.

**Tests.** `test_compaction_lease_is_renewed_and_released_only_with_write_permission`.

**Cost.** None.
