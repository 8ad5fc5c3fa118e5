# Queued takes delayed small writes

**Found by:** a model testing the fix of [concurrent large takes](concurrent-large-takes-refused.md), which caused it.

**Symptom:** With 60 clients taking 65,000 cold rows each from a node of 256 MiB, one-row writes to another table took up to 10 s.

**Cause:** The queues of fetches were bounded only by count. A queued fetch keeps its request's reservation, so they filled the pools of requests.

**Fix:** A fetch queues only while `messages`, `requests` and `large` have no waiter and are a third free, its own request included.
The row ids and keys of a queue take at most 1/64 of the memory. Other fetches are refused at once.

**Test:** The case `queued_takes_delay_small_writes`.

**Cost:** Large fetches also do not queue while bulk writes or large replies fill those pools.
