# Optional loads of extents caused the refusal of misses

**Found by:** a model tracing [sustained misses on small nodes](small-node-under-misses.md), with counts of each kind of load for every second.

**Symptom:** Nodes with a full cache refused misses, or answered after seconds, at a few store reads a second.

| Cause | Fix | Test |
|---|---|---|
| Credit does not depend on the node's memory, and refused misses earn it too. It paid for up to 29 files of 4 MB in a second, in a pool that holds four, and rows queued behind them | Such loads, queued or running, take about half of `loads` at most | The case `optional_extents_refuse_misses`, and `credit_pays_for_no_more_extents_than_half_of_the_memory_for_loads` |
| In `bulk-edits.toml`, a disk fell to 82% for under a second, presumably after a compaction. The cache was no longer full, so every miss loaded a file, and the queue grew to 2 s | For 5 s it still counts as full while loads are busy | `cache_that_was_just_full_loads_rows_while_loads_are_busy` |

**Results.** One run each, on a shared machine. The case had 18 of 40 takes refused before, and none after. Of 1,000 takes of four
200 KB rows in about 15 s, on a node of 256 MiB and a store latency of 200 ms, 250 were answered before, 162 of them after over 1 s. After, 885 were, and one was that late.

Scaled-down `bulk-edits.toml` with half the cache ran at a load average of 140, simultaneously for both builds. It had 15,255 refusals and 7,535 timeouts before, and 6,412 and 8,017 after.
`narrow-rows.toml`, beside it, had about 23,000 refusals and 1,700 timeouts with either. The nodes lacked CPU time, so these runs show little.

**Cost:** Under heavy misses, a newly popular table returns to a full cache more slowly. Not measured.
