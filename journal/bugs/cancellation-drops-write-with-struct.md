# Cancelling an asyncio write with a struct cancelled its commit

**Found by:** a model testing the clients.

**Symptom:** A cancelled write of dicts with a struct and a `transaction_id` never landed. It did in 16d2364.

**Cause:** It asks for the current schema before it is sent, and was cancelled there.

**Fix:** It is then sent as converted with the cached schema. A shielded task would read the caller's rows after the call has ended, and count as another writer.

**Test:** The case `cancelled_write_with_struct_never_commits`.

**Cost:** Those rows are copied on the event loop's thread.

**Regression:** A model testing the fix cancelled a write of a newly added map column. Its dicts were sent as structs, and that rejection became
the id's outcome (`cancelled_write_with_new_map_column_is_lost`). Values with an unknown column are now copied, and converted once the schema arrives.
Another thread does that: from a callback of a stopped loop, the write came late and replaced a newer one (`cancelled_write_waits_for_stopped_loop`). An exit waits up to 6 s for it (`cancelled_writes_delay_exit`), but a running process has no such limit (`cancelled_map_write_is_lost_after_pause`).
The cached schema still applies if the lookup fails, if `pickle` cannot copy the values, or if only a known column has changed.
A model testing that limit found that it also applied once the main thread had returned while other threads ran, so a running process dropped the write
(`cancelled_write_is_dropped_after_main_thread`). It now applies only when no non-daemon thread of the application is left.
A daemon loop that kept cancelling writes in an outage prevented the exit, as each had a new deadline (`cancelled_writes_prevent_exit`).
During an exit, its cancelled writes now [share one deadline](exit-handler-retry-of-map-write.md).

**Without a transaction id,** a write of a new map column was converted again only after the node's refusal, and a cancellation prevented that
(`cancelled_map_write_without_id_is_lost`, found by the same model). It now looks up the schema first, but only if an unknown column has dicts,
so no other write takes the deferred path.
