# Shared and duplicated uploads

## Problem

Two targets pull in opposite directions. `store-throttle.toml` has 4,000 commits a second on a
store that takes 3,500 writes, and the goal is 0.25 writes a commit with maintenance. But 300 jobs
with one commit in flight reach 4,000 a second only if the mean commit takes under 75 ms, and the
PUT alone is uniform in 40 to 90 ms, with a mean of 65. Batching spends the few milliseconds left.

## Options

1. **One PUT for each commit.**
2. **Shared.** A token bucket of 90 PUTs a second for each node. A PUT also leaves when 7 files
   wait, and then leaves a debt in the bucket, so the rate is the larger of the two, not their sum.
3. **Shared and duplicated.** The minimum of two PUTs has a mean of 57 ms, but a duplicate PUT
   doubles the requests. The observation that made it affordable: the second copy of a file need
   not be a request of its own. It can be part of the *next* shared object, which leaves about 5 ms
   later anyway. A file's location is not needed until its commit is sent, so it can be whichever
   copy was confirmed first. With tokens to spare the duplicate is sent at once, to the same key.

`cargo run --release -p pennon-store --example store_benchmark`: files of 19 KB, Poisson arrivals,
0.5% errors, 5 s a row (200 commits at 20/s), one run each on a 32-core VM with other work on it.
The simulator's timers add about 2 ms to every request.

| Nodes | Commits/s | Option | Mean ms | p99 | p99.9 | PUTs a commit | Bytes |
|---|---|---|---|---|---|---|---|
| 3 | 20 | 1 | 69.0 | 104.5 | 162.9 | 1.010 | 1.00 |
| | | 2 | 67.8 | 92.1 | 92.5 | 1.000 | 1.00 |
| | | 3 | 57.8 | 91.3 | 92.1 | 1.875 | 1.03 |
| 3 | 400 | 1 | 67.5 | 91.5 | 163.2 | 1.005 | 1.00 |
| | | 2 | 71.3 | 100.7 | 151.0 | 0.685 | 1.00 |
| | | 3 | 67.2 | 95.6 | 102.3 | 0.661 | 1.97 |
| 3 | 4,000 | 1 | 67.4 | 92.0 | 146.2 | 1.004 | 1.00 |
| | | 2 | 70.5 | 97.1 | 159.7 | 0.143 | 1.00 |
| | | 3 | 65.4 | 94.4 | 99.3 | 0.144 | 2.00 |
| 6 | 4,000 | 1 | 67.2 | 92.0 | 154.0 | 1.004 | 1.00 |
| | | 2 | 72.9 | 103.3 | 164.9 | 0.146 | 1.00 |
| | | 3 | 70.0 | 100.3 | 107.8 | 0.146 | 2.00 |

Sharing alone removes 86% of the requests and adds 3 to 6 ms. Duplication alone returns 3 to 5 ms
for no request, and removes the tail that a failed PUT causes.

The price for 30 days at 4,000 commits/s on 3 nodes, assuming $0.005 for 1,000 PUTs, $0.023 a
GB-month, and that every object lives for the default retention of 7 days:

| Option | PUTs | Storage of commit files | Total |
|---|---|---|---|
| 1 | $52,000 | $1,060 | $53,100 |
| 2 | $7,400 | $1,060 | $8,500 |
| 3 | $7,500 | at most $2,100 | $9,600 |

## Choice

Option 3, with `duplicate_shared_files = false` for option 2. Its costs: twice the upload bytes,
orphan objects for cleanup when all of an object's copies lose, and up to twice the PUTs on a
nearly idle node, within its 90 a second.

## Rejected without a measurement

- A fixed interval. 5 ms meets the budget on 3 nodes (600 PUTs a second) but not on 6.
- One PUT in flight at a time, as in group commit. The mean wait would be half a PUT, 32 ms.
- Hedging after a delay. With a uniform latency there is no tail to cut: a hedge sent at the median
  cannot finish before the first attempt's maximum. The client still hedges, for stalls.
