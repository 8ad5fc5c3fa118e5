# New tables kept a restarted cache node from becoming ready

**Found by:** a model running the history checker, in which one restart of all nodes took 66 s.

**Symptom:** In over 20 restarts of every node under that load, the voters were ready within 3.1 s, and the last cache node after 7 to 33 s.
A traced node had warmed its 69 tables after 2 s, and was ready after 25 s. The 66 s did not recur, but they fit
`warming_timeout_s`, which is 60.

**Cause:** While some table has a single copy, a node is warm only after 2.5 s in which it had nothing to warm. The planner kept moving
newly created tables to it, and each restarted that wait.

**Fix:** Only the tables that existed at the node's start count.

**Test:** The case `new_tables_delay_readiness`.

**Cost:** A node can be ready while it warms a table that is newer than its process.
