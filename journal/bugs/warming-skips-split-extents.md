# Warming copied only the markers of split extents

**Found.** A model testing the cache found it. After a drain, the new replicas read a well compressed
table from the store.

**Cause.** An extent counted as copied once its marker was.

**Fix.** Each pass of warming or repair lists the missing parts of the markers that the node holds.

**Tests.** `cases/cache/warming_skips_split_extents.py`.

**Cost.** Up to five passes instead of three.
