# New tables repeated a pair of nodes, and were moved back and forth

**Found by:** a model restoring a restart test to three nodes.

**Symptom:** While six equal tables were created on three nodes, the planner often moved one table away from a
node and later another one back. The restored test, which bounds the copied bytes, failed 5 of 12 runs.

**Cause:** The initial placement pairs node `i` with node `i + d`, and raised `d` up to the node count minus
one. Distances `d` and `n - d` give the same pairs in another order, so three nodes got the pairs A, B, C, C, A,
B. The planner corrected that temporary imbalance, and the next tables then caused the opposite one. And
where two nodes differed by exactly one table, their fluctuating capacities made its move look like a gain.

**Fix:** With an odd node count, `d` goes up to half of it, so every pair is taken once before any repeats. Log
entries of formats 1 to 3 replay with the earlier order. An even count keeps that order. With only this, the test
still failed 3 of 40 runs. So a move must also leave the source a quarter of the shard above the target's
earlier usage. With both, it passed 60 of 60.

**Tests:** `test_rolling_restart_reads_nothing_from_the_store[from the disk]` and
`similar_tables_do_not_move_between_nodes_that_differ_by_one_copy`.

**Cost:** A rule of catalog format 4. Two nodes may stay 1.25 shards apart instead of one. No benchmark was repeated.
