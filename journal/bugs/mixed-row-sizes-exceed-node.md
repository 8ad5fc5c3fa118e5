# Rows of mixed sizes take a node of 256 MiB a few percent over its memory (open)

**Found by:** a model testing small nodes.

**Symptom:** With rows of 6 KB to 5 MB, upserts, misses and no disk, the node peaked at 254 to 268 MiB in five runs.

**Cause:** At one peak, 104 MiB were unaccounted and the cache was at its minimum. That is probably memory that the allocator retains, but no heap profile
was taken. Unaccounted memory is measured ten times a second and taken only from the cache, so the pools still granted 86 MiB.

**Tried:** No fix was built. Taking the excess from `large` would delay or refuse requests for memory that their waiting may not free.

**Test:** The case `mixed_row_sizes_exceed_node`, an expected failure that showed in one of three runs.
