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
