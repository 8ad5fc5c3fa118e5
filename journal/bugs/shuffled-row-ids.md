# Shuffled upserts blocked exports and Lance commits

**Found by:** a model testing Lance clients.

**Symptom:** At 9.6 million rows that were upserted in random order, both exceeded the memory pool of a 1 GiB
node.

**Cause:** Each such row takes 4 bytes of the manifest. An export reserved 64 bytes for it and a commit 48,
although neither decodes the row ids of a fragment that it keeps.

**Fix:** The estimates follow the encoded size. Compaction rewrites such fragments, which sorts them, once a
table has over 4 million unsorted rows. At 16 million rows a listing then took the node to 2 GiB, because it
generated nine manifests at once with no reservation. The gateway now reserves that memory, and shortens the
pages of large manifests.

**Tests:** The case `shuffled_upsert_blocks_lance_clients`, and a test of the planner.

**Cost:** One more rewrite of those rows. Not measured.
