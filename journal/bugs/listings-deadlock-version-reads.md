# Concurrent listings deadlocked the reads of old versions

**Found by:** a model testing 797539c, which caused it.

**Symptom:** Six listings of tables with deltas of over 1 MiB hung for 30 s, and so did every read of an old version on that node.

**Cause:** A listing read 16 deltas through a buffered stream. While it loaded a large one, the other reads were not polled but held
permits, and the load needed one more.

**Fix:** It finishes each group of 16 reads before it processes them.

**Tests:** The case `concurrent_listings_deadlock_version_reads`.

**Cost:** Each group waits for its slowest read. Unmeasured.
