# A 404 or a cancelled read marked the store as unresponsive

**Found.** A model found it by reading the code. After either, an idle node refused its peers' misses until its next
successful read, and they read the store themselves. That was not reproduced on real processes.

**Cause.** Only a success or a throttle counted as an answer, and a cancellation looked like a failure.

**Fix.** A missing object is an answer. Requests that are all cancelled within 1 s leave no mark.

**Tests.** `only_a_failed_or_overdue_request_makes_the_store_unresponsive` and `missing_object_is_an_answer`.

**Cost.** None.
