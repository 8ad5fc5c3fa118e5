# A large miss delayed large hits and writes

**Found.** A model reading the code suspected it. During a store outage, a take of 90 MB that lacked one row made a take
of 30 MB of cached rows wait 8.7 s.

**Cause.** A fetch holds its collected rows while it waits for a load, and large ones share the pool `large` with large
hits and writes.

**Fix.** A fetch that has waited 500 ms for a load while that pool is contended drops its rows, and collects them again
after its loads. It does so once, so that large misses cannot displace each other for ever. A cap on the share of
misses would not do: they wait in the same queue as hits. A miss whose loads progress still holds its memory.

**Test.** `cases/cache/large_miss_delays_large_hit.py`.

**Cost.** Such a fetch copies its rows twice, and loads again those that the cache has not kept. Not measured.
