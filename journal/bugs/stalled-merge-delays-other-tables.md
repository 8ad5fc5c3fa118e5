# A stalled cold merge delays the cold merges of other tables

**Found by:** a model reading the code.

**Symptom:** The store did not answer reads of some tables' data files. On a node of 128 MiB, another table had 641 uncached fragments:

| Stalled tables | The other table |
|---|---|
| 0 | 8 fragments after 10 s |
| 1 | 8 after 20 s |
| 3 | 394 after 100 s, with one merge every 31 s |

**Cause:** No cold merge starts while the outputs of the running ones exceed 1/16 of the memory for merges. A stalled one keeps its
share until `store.retry_timeout_ms`, 10 s by default. Tables merge in turn, so the others are delayed and not stopped.

**Rejected:** That limit leaves memory to the merges of cached rows, which busy tables need, and a stalled merge does hold its
memory. So it cannot be raised. A shorter timeout would fail merges that only wait for a throttled store.

**Fix:** While another table waits for the limit, a merge ends once one round of its reads has taken 2 s. The table's timeout then
doubles, up to 128 s, so a merge whose reads are only slow finishes after a few attempts. It shrinks by an eighth with each merge that succeeds.

**Cost:** With a store that takes over 2 s for every read, each table loses the reads of its first attempts.

**Tests:** The case `stalled_merge_delays_other_table`, and
`slow_reads_yield_only_to_another_table_and_only_until_the_timeout_covers_them`.
