# A large delete waited for the memory of its own request

Found by a model measuring the feed's memory.

**Symptom.** On an idle node of 1 GiB, a delete of 3,000,000 keys of 36 bytes got `OutcomeUnknown` after 60 s.

**Cause.** The transport holds a request's size in `large` until the reply. The delete's estimate counts the same keys again, and was limited
only by the whole pool. A write borrows from other pools only while less than a quarter of `large` is in use, which the request alone exceeded.

**Fix.** A delete reserves at most what its request leaves of the pool. The size from which it gets `LimitExceeded` is unchanged.

**Test.** The case `delete_waits_for_own_message`.

**Cost.** None.

Concurrent deletes still [waited for each other's messages](deletes-wait-for-each-other.md).
