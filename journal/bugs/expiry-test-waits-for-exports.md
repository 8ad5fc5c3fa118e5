# A test of expiry waited for other tests' exports

**Found by:** a model running the tests on a busy machine.

**Symptom:** `test_restore_of_an_expired_version_is_refused_although_the_node_holds_it` timed out once.

**Cause:** The export pins version 1 until the next one. A node exports at 8 store requests a second, as documented, and the test shared
its cluster with earlier tests. Alone it took 13 s. After writes to 300 other tables, it exceeded its 90 s.

**Fix:** It has its own cluster, with the same assertions and timeouts. So has `test_tagged_version_stays_readable_after_its_deletions_version_expires`,
which waits for the same.
