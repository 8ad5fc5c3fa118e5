# The retry of a map write in an exit handler is refused (open)

**Found by:** a model testing 1279876, which caused it.

**Symptom:** An exit handler writes a newly added map column through a daemon thread's loop. The write times out, and its retry with the same id gets `InvalidInput`.

**Cause:** During the exit, such a cancelled write is sent with the cached schema, and the refusal becomes the id's outcome.

**Left:** Without that rule a retrying loop prevents the exit, which is worse. One deadline for the whole exit might fix both, and was not tried.

**Test:** The case `exit_handler_retry_of_map_write_is_refused`, an expected failure.
