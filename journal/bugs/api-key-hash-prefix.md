# One tenant's key blocked another's gateway requests

**Found by:** a model testing Lance clients.

**Symptom:** A key whose hash was chosen to start like another key's made that key's gateway credentials fail.

**Cause:** Credentials name their key by 12 bytes of its hash, and the native protocol lets the client send
the hash.

**Fix:** The catalog refuses a key whose prefix is taken. Trying every key with the prefix would let a tenant
slow another's requests, and another form of credentials would end those in use.

**Tests:** The case `tenant_key_blocks_other_tenants_gateway`.

**Cost:** None. Such a key from an earlier release must be revoked.
