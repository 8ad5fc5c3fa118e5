# Concurrent upserts of many narrow rows exceed a small node's memory (open)

**Found by:** a model testing large writes.

**Symptom:** Ten clients that upsert 80,000 rows of two integers took a node of 256 MiB to 552 to 563 MiB (493 at 16d2364), and one of 512 MiB to 757.
Thirty took a node of 1 GiB to 1,158 MiB.

**Cause:** Not isolated. 270 to 550 MiB were unaccounted. A node of 255 MiB, which uses glibc and four cores, stayed at 243, so mimalloc probably keeps freed memory.

**Tried:** Nothing yet.

**Test:** The case `narrow_upserts_exceed_node`, an expected failure.
