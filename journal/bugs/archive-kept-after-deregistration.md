# An idle catalog kept the archive objects of a deregistered table

Found by the simulation's `lifecycle` scenario.

**Symptom.** Archive objects that nothing needed stayed in the bucket until the next change.

**Cause.** The archive was swept only after a new object. A deregistered table holds its blocks until it is
forgotten, which writes none.

**Fix.** It is also swept when the number of removed tables has changed.

**Tests.** `cleanup_agrees_with_the_reachability_model`, which failed at seed 84.

**Cost.** At most one more listing for each removed table.
