# Concurrent large takes were refused

**Found by:** a model testing the waits for memory.

**Symptom:** With eight clients on a node of 256 MiB, 21 of 24 takes of 10,000 rows got `Overloaded` at once.

**Cause:** Two such takes exhaust each limit on waiting rows, and nothing queued. A take that already had a permit of the limit of misses also needed a second one for its miss.

**Fix:** A client's fetch of over 128 rows waits for a permit, for up to 10 s, in a queue of 64. If its miss is not admitted, it releases
everything, waits in a second queue and starts again, so that it delays no hit.

**Test:** The case `concurrent_large_takes_refused`.

**Cost:** Under overload, or while the store is down, up to 128 large fetches get their refusal late. A queued miss repeats its lookup.
