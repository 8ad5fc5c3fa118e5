# The drain of the last cache node gave no reason for its wait

**Found by:** a model testing the operator's tools.

**Symptom:** `pennon drain` printed the number of tables and then nothing, for up to a day.

**Cause:** The planner moves nothing while no node is reachable and not draining, and the command did not look at the nodes.

**Fix:** It says that, and what to do. It keeps waiting, because a node that starts lets it finish.

**Test:** The case `drain_of_last_node_gives_no_reason`.

**Cost:** One request for the status with each poll.
