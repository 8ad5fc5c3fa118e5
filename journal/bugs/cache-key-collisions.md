# Cache keys were a weak hash of names that clients choose

**Found.** A model found it by reading the code. No collision was constructed.

**Cause.** All tenants share one cache, whose keys were XXH3 hashes of a table id, file names and file
metadata. XXH3 does not resist chosen collisions, so an upload could have been cached under another
table's key.

**Fix.** `compute_extent_key` hashes a tagged, length-prefixed identity with BLAKE3. It needs no secret,
because the attack needs a second preimage of 128 bits. The stored id of a Lance client's file remains
an XXH3 of its name, so identities include the name too.

**Tests.** `pennon-index`: `files_whose_ids_collide_have_different_pages`.

**Cost.** One BLAKE3 hash for each new fragment, each gateway read, and each fetched row and file of a
fragment that predates a schema change. Not measured. The disk tier starts cold once.
