# A prefetch evicted its own pages

**Found.** A model testing the cache found it. On a full cache, a plan was reported as cached, and the
next scan read most of it from the store.

**Cause.** Its pages entered probation, which keeps 10% of a full cache, and the report counted loads.

**Fix.** They enter the main queue. Up to three passes reload what was evicted, and the final report
counts what is cached then.

**Tests.** `cases/cache/prefetch_evicts_its_own_pages.py`.

**Cost.** A plan can displace other tables' idle pages beyond 10% of the cache.
