# A dropped column made large cold takes serial

**Found.** A model testing the cache found it. A take of 65,536 rows took over 20 s instead of 1 s.

**Cause.** Assembled rows were loaded one chunk of 256 at a time.

**Fix.** The extents of several chunks, up to 1/64 of the node's memory, are cached at once first.
Assembling chunks concurrently would fill the small pool of misses. [A later fix](cold-take-of-added-column.md) replaced this with larger batches.

**Tests.** `cases/cache/dropped_column_serializes_cold_take.py`.

**Cost.** None measured.
