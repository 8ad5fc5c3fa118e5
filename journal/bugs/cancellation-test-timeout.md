# A test of cancellation timed out on a loaded machine

**Found.** By CI, in `test_timed_out_writes_leave_the_queue_but_a_started_update_lands`.

**Cause.** The test was wrong. It held an update with a store latency of 5,000 ms, which is the timeout of a store
request. On one core, every request timed out in 8 of 12 runs, so the update could not land.

**Fix.** The store now fails until the cancellations are counted, and then recovers. The assertions are the same.
On one core, 16 of 16 runs passed.
