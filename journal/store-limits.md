# Throttled prefixes and role credentials

## Problem

Amazon documents 5,500 reads and 3,500 writes a second for each partitioned prefix, and does not tell where partitions begin. A node had one
limit for reads and one for writes, which fell to one request while a single table was throttled.

| Option | Result |
|---|---|
| A limiter for every prefix | Not built: when the whole bucket is one partition, 100,000 limiters of at least one request each limit nothing |
| **A limiter for each of the first four throttled prefixes, and then the node's** | A few hot tables slow only themselves, and a throttled bucket lowers the node's limit as before |

The cost: while a throttled bucket has at most four active prefixes, each gets an equal share, so a commit has no priority over another table's merge.

## Credentials

In object_store 0.14.3, `TokenCache` refreshes inside a request, under a write lock, from five minutes before the expiry, and returns the
refresh's error although the token is valid. Each of a store's five clients had its own cache, with no retries and no timeout. The expiry is private to the
library, so the wrapper cannot refresh by it. It asks the library once a second beside the requests, and keeps the last answer.

## Not checked

Nothing ran against Amazon S3. That each key of a bulk delete counts as a write is an assumption of the simulator. Virtual-hosted addressing is tested only by the URL that it builds.

## Runs

`soak.toml`, scaled down, on three cache nodes beside other work, with credentials that last 20 s and a source that fails 30% of its requests. One run each.
Neither is long enough for cleanup to delete shared objects.

| Limits of a prefix | Load | Throttled writes | Commit p99 | Failed requests | Violations |
|---|---|---|---|---|---|
| 5,500 and 3,500 | 5,000 fetches and 2,000 commits a second, 100 s | 0 | 117 ms | 0 | 0 |
| 550 and 200 | 2,000 and 1,500, 150 s | 6,115 of 42,686 | 232 ms | 0 | 0 |

The second run had no cores of its own, and missed the limit on fetch latency with a late generator.

The whole 30 minutes ran once with 3 million rows, 1,500 commits and 5,000 fetches a second, limits of 5,500 and 3,500, and credentials of 60 s whose source failed 30% of its requests:

```sh
pennon bench run workloads/soak.toml --set data.rows=3000000 --set write.rate=1500 --set read.rate=5000 --set read.connections=1000 --temporary-credentials \
    --config 'store.behavior.prefix_rate_limit=[5500,3500]' --config store.behavior.credential_lifetime_s=60 --config store.behavior.credential_error_rate=0.3
```

None of 9.0 million fetches failed, none of 2.7 million commits was given up, and there was no violation. 2,564 refreshes failed, cleanup deleted 373,517 objects, and no request was throttled.
It **missed** its latency limits on a saturated machine: the fetch p99 was 31 ms, and the commit p99 9.6 s. The slowest commits came at a load average of up to 500, and the logged ones waited for an index.

| Minutes | 0–5 | 5–10 | 10–15 | 15–20 | 20–25 | 25–30 |
|---|---|---|---|---|---|---|
| RAM (GB, of a budget of 11.3) | 5.8 | 6.6 | 7.2 | 7.7 | 8.6 | 9.6 |
| Of that, the catalog | 1.4 | 1.9 | 2.2 | 2.2 | 2.6 | 2.6 |
| Fragments (thousands) | 45 | 43 | 44 | 44 | 50 | 50 |
| Files that await cleanup (thousands) | 417 | 622 | 647 | 659 | 722 | 726 |

The caches were still growing towards their budgets, so the run does not show that memory levels off. An earlier run at a lower priority ended after 22 minutes with no verdict: other work starved
every process for two minutes, and the bench could not list versions. In it, two fetches waited 68 and 75 s in the node, which was not traced.
