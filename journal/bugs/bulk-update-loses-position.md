# A bulk update that was short of memory lost its position

**Found by:** a model recording histories under load.

**Symptom:** Twelve clients updated 150,000 of 300,000 keys each, on nodes of 256 MiB. One committed four times while three timed out
with no commit. The node counted 49 restarts.

**Cause:** A partial update waits for its keys with little memory, and grows once it holds them. If any write waited for memory, it
restarted behind all the others, and then held twice as much while it waited for the keys. So the next holder restarted too.

**Fix:** The holder keeps its keys and its staged segments, and waits up to 2 s ahead of the memory queue. It cannot wait without limit,
because the writes behind it may hold that memory. Any write that still restarts keeps its age. The same load then had 8 shortages.
In a shorter run side by side, the builds had 22 and 0.

**Tests:** Unit tests in `write/memory.rs` and `write/key_lock_manager.rs`. The load took minutes on a busy machine, and is not a test.

**Cost:** A shortage can hold keys for 2 s longer. Throughput did not improve: both builds took about 18 s for each update on that machine.

## The waiting writes took the memory

A write joins the queues of its keys only once it has the memory to read them. Each waiting update held its key list, 17 bytes a key,
and one that had restarted while it read them held its doubled reservation. So later updates waited outside the queues, where small ones
passed them, and the holder of the keys could not grow. Of 40 updates on a node of 256 MiB, none landed in 120 s.

A waiting write without a base version now keeps only the 5-byte hashes, and spare memory only if it has lost its key lock to a shortage.
All 40 land in about 30 s (`waiting_updates_starve_key_holder`), and a small update committed after all of 36.

**Open** (`write_passes_update_short_of_memory`): The same happens once the hashes fill the pool: a small update passed others among 40 on a node of 128 MiB, and
34 of 90 timed out on one of 256 MiB. A strict order would make each small write wait for every older write whose keys are unread, so that a bulk load would delay unrelated keys.

A later attempt gave each partial update its age on arrival, before it waits for memory. With 40 updates on 128 MiB, the small one then committed last in 2 of 3 runs
instead of 0 of 3, after 7 to 13 s instead of 3 to 4 s. It still passes whenever no older update has read its keys, and 19 to 25 updates got `Overloaded`, against 18 to 27. It was not kept.
Their hashes take 30 MB, more than that node's `large` pool, so an exact order needs them on disk. Waiting for all unread keys instead was not built: a newer upsert
behind the small write could hold the memory that the older ones wait for. `write_passes_native_bulk_updates` passed 5 of 5 runs without the attempt.
