# Concurrent large takes were refused at once

**Found.** A model testing the cache found it. Some of 16 takes of 50 MB got 429 without the documented
wait of 10 s.

**Cause.** A reply grew in steps of 2 MiB, and only one reservation may wait to grow. With that fixed,
the waiting takes filled the limit on the rows of hits.

**Fix.** After its first chunk, a reply reserves an estimate of all its rows. If it still cannot grow,
it drops its rows, waits as a new reservation and starts again. A large fetch may also use the limit of
misses.

**Tests.** `cases/cache/concurrent_take_refused.py`.

**Cost.** A reply reserves up to an eighth more than its estimate while it is collected. Rows that are
loaded from the store still grow a reply without waiting.
