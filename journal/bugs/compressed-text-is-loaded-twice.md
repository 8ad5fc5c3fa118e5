# Compressed extents were read twice

**Found.** A model testing the cache found it. A miss storm on text that Lance had compressed read twice
the table's bytes.

**Cause.** An extent that decoded to more than its reservation was read again under a larger one.

**Fix.** The load keeps the bytes of its first attempt. A ratio learned for each table would not help
the first wave of misses, and a larger first reservation would halve the concurrency of all loads.

**Tests.** `cases/cache/compressed_text_is_loaded_twice.py`.

**Cost.** Such an extent is still decoded twice, and a split one is still read again in parts. A load
holds its file bytes until it ends.
