# A stalled cold merge delays the cold merges of other tables (open)

**Found by:** a model reading the code.

**Symptom:** The store did not answer reads of some tables' data files. On a node of 128 MiB, another table had 641 uncached fragments:

| Stalled tables | The other table |
|---|---|
| 0 | 8 fragments after 10 s |
| 1 | 8 after 20 s |
| 3 | 394 after 100 s, with one merge every 31 s |

**Cause:** No cold merge starts while the outputs of the running ones exceed 1/16 of the memory for merges. A stalled one keeps its
share until `store.retry_timeout_ms`, 10 s by default. Tables merge in turn, so the others are delayed and not stopped.

**Not fixed:** No fix was built. That limit leaves memory to the merges of cached rows, which busy tables need, and a stalled
merge does hold its memory. A shorter timeout would fail merges that only wait for a throttled store.

**Test:** The case `stalled_merge_delays_other_table` is an expected failure.
