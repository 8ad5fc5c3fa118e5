# The retry of a map write in an exit handler was refused

**Found by:** a model testing 1279876, which caused it.

**Symptom:** An exit handler writes a newly added map column through a daemon thread's loop. The write times out, and its retry with the same id gets `InvalidInput`.

**Cause:** During the exit, such a cancelled write is sent with the cached schema, and the refusal becomes the id's outcome.

**Fix:** That rule kept a retrying loop from preventing the exit. Now a daemon thread's lookup shares the deadline of the previous one while only
the pools' threads are alive, so their sequence ends. Where no lookup may start, dicts of an unknown column are not sent, and the id stays free.

**Tests:** The cases `exit_handler_retry_of_map_write_is_refused` and `cancelled_writes_prevent_exit`.
