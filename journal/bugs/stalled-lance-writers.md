# Dead, paused and busy Lance writers blocked others

**Found by:** a model testing Lance clients.

**Symptom:** One abandoned manifest made a node refuse all Lance commits for 120 s. A paused gateway's waiters
each took the commit lock for 2 s. Column updates from 24 Lance writers defeated all 32 attempts of a native
append.

**Cause:** Staged commits were never evicted, the lock's queue kept the waiters of an unreachable node, and a
native write chose its base version before it waited for the lock.

**Fix:** A staged commit that has not started after 4 s is evicted when another needs its memory. A wait for
the lock ends when its node becomes unreachable. A native write without a base version resolves its rows again
after it has waited.

**Tests:** The cases `dead_lance_writer_blocks_node`, `paused_gateway_stalls_table` and
`lance_edits_starve_native_append`.

**Cost:** A read barrier and a second lookup for each native write that waited for a Lance commit. Not
measured.
