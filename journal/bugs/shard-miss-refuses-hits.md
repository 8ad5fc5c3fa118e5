# Misses on another shard caused the refusal of hits

**Found.** A model testing the cache found it. Takes of cached rows got `Overloaded` beside four large
takes that missed on another node.

**Cause.** A fetch waited for other shards with the permit and the memory of a hit.

**Fix.** After 20 ms it exchanges both for those of a miss, as a forwarded fetch does.

**Tests.** `cases/cache/shard_miss_refuses_hits.py`.

**Cost.** A slow hit on another shard counts against the limit on misses.
