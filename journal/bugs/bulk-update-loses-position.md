# A bulk update that was short of memory lost its position

**Found by:** a model recording histories under load.

**Symptom:** Twelve clients updated 150,000 of 300,000 keys each, on nodes of 256 MiB. One committed four times while three timed out
with no commit. The node counted 49 restarts.

**Cause:** A partial update waits for its keys with little memory, and grows once it holds them. If any write waited for memory, it
restarted behind all the others, and then held twice as much while it waited for the keys. So the next holder restarted too.

**Fix:** The holder keeps its keys and its staged segments, and waits up to 2 s ahead of the memory queue. It cannot wait without limit,
because the writes behind it may hold that memory. Any write that still restarts keeps its age. The same load then had 8 shortages.
In a shorter run side by side, the builds had 22 and 0.

**Tests:** Unit tests in `write/memory.rs` and `write/arbiter.rs`. The load took minutes on a busy machine, and is not a test.

**Cost:** A shortage can hold keys for 2 s longer. Throughput did not improve: both builds took about 18 s for each update on that machine.

**Open** (`write_passes_update_short_of_memory`): The order is still not strict. A small update passed 6 of 12 bulk ones that had started 2 s earlier. With no restart, one client's second update passed five first ones. The cause was not found; the
node may have refused those before they joined the queues of their keys.
