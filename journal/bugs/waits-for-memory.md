# Three waits that failed or starved

A model reading the code suspected each. They were checked in unit tests, not on real processes.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| A large miss got `Overloaded` instead of waiting | It holds the memory of loads, so its buffer may not wait to grow | It then only measures its rows. After its loads it waits for their memory, and collects them again | `miss_that_outgrows_its_memory_waits_for_more` |
| The merge of a cold value of several megabytes never ran | Maintenance yields to every miss, and needed an empty pool | After 10 s it queues like a miss | `merge_of_a_large_value_does_not_wait_for_misses_to_end` |
| One table's reads of old versions delayed every other table's | They shared one queue for the node's 32 permits | A table takes at most 24, and the others wait in its own queue | `queued_reads_of_one_table_do_not_delay_those_of_another` |

**Cost.** Such a fetch loads again the rows that the cache has not kept. Misses wait while such a merge reads its value. Tables whose ids are equal
modulo 256 share a queue. None of this is measured.

**Refuted.** The compaction planner sizes an output by its live rows. It counts deleted rows only in the factor of growth, on purpose.
It is the [planner of placements](hot-table-evicts-fetched-rows.md#not-changed) that counts them in a table's size, which was left as it is.
