# A stalled reader of the leader's log stopped all commits

**Found by:** a model testing [the fix of failed writes](failed-log-write.md).

**Symptom:** With the leader's log pipe full, one missed heartbeat stopped commits and latest reads for all 60 s of the test.

**Cause:** The `raft` thread wrote its warning itself, and blocked. Another voter was elected, but the old leader's other threads kept its sessions.

**Fix:** One thread writes the log, from a queue of 4,096 lines. An exit or a voter's panic waits up to 1 s for it.

**Test:** The case `blocked_log_write_stops_commits`.

**Cost:** A full queue drops lines, and `kill -9` loses the queued ones. A node that has stopped with an error still waits to print it.
