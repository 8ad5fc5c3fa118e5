# An update was refused, or stalled, for its own memory

**Found.** By a model that reran the case `update_outlasts_read_version` after a267e48. On a node of 128 MiB, an update
of 300,000 rows got `LimitExceeded`, or `Overloaded` until its timeout. 16d2364 accepted it.

**Cause.** The spool of stored rows required 64 bytes a key to the end of the segment, even if it was not used. And the
update's own fetch of 16,384 rows needed the pool `large`, which the update had filled.

**Fix.** A segment that does not fit with a spool is merged without one, and only the spool's ranges stay counted. A
fetch of stored rows counts each row's overhead, so it stays in the pools of small requests.

**Test.** `test_update_is_not_refused_for_the_memory_of_its_spool`.

**Cost.** Nodes under 1 GiB fetch fewer rows at a time. That update took 22 s, and 21 s on 16d2364, on a busy machine.
