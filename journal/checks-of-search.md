# Checks of search and of the Python client's fetches

A tester who wrote neither ran `pennon dev` with one or two cache nodes, and injected no node faults.

## Found and fixed

| Bug | Cause | Case |
|---|---|---|
| A search of an older or restored version lacked rows that were deleted later | The newest loaded segment substituted for that version's, and had no entries for them | `newer_segment_hides_rows_of_old_version` |
| A NaN with the sign bit, as from 0.0 / 0.0, matched `x < 0.5` | Arrow orders floats by their bits | `filter_mishandles_values_at_type_limits` |
| `x = 0.1` matched no float16 value | The literal was rounded to float32 | The same |
| `x < '9999-12-31 23:59:59'` omitted the date 9999-12-31 | The precision was checked in nanoseconds, which end in 2262 | The same |
| `x = 9007199254740993e0` matched another integer | The exponent was expanded through float64 | The same |
| `IVF_SQ` missed rows outside its trained range: recall@1 was 0.2 with `dot`, and `l2` missed some too | [Clamped codes](bugs/clamped-codes.md) were trusted | `test_rows_outside_the_trained_range_are_found` |
| A candidate could be dropped although the margin then grew | `take_while` consumed it. Unread candidates now stay in a list | None: it was found by reading |
| A table with a column `_distance` got two of that name | The distances were appended | `test_distance_replaces_a_stored_column_of_its_name` |
| A forked child blocked forever in its own connection | Inferred from stacks without symbols: it waited for a bucket of `parking_lot`'s inherited table of threads | `forked_child_deadlocks` |

In the mixed workload below, the deadlock hit 9 of 443 children before the fix, and 0 of 636 beside them after it.
The case failed in 3 of 9 runs before the fix, and in 0 of 6 after it. The first guess was a lock that a fetching thread held at the fork, but children of an idle
parent blocked too, in 2 of 4 runs, and in 0 of 4 after the fix. Simpler programs, with only `take`, never showed it. So the exact trigger is unknown.

## What passed

| Check | Extent |
|---|---|
| Literals against exact arithmetic | 25 column types, with 45 numbers or 14 times each and four operators. After the fixes, no count differed |
| Names, quoting, nulls and nesting against pylance 15 | About 70 filters. Pennon refuses some that Lance accepts, and no count differed |
| Searches of all partitions against brute force, at the latest and at older versions | 60 random sequences of 22 steps: index builds and merges, appends, deletes, Lance column updates, dropped, re-added and swapped columns, restores, compactions and deferred remaps. Half had no stable row ids. They had null and zero vectors, three float types and three metrics |
| A Lance restore while the indexer's worker was suspended | Two runs |
| `query` and `count_rows` with another namespace's key, or an invalid one | Refused, before the filter was parsed |
| `take`, `get`, `search` and `IS NULL` against the written values | About 85 types, nested and sliced, with 0 to 8,300 rows. The results were compared again after the client and the cluster had ended |
| A mixed workload: three threads of short event loops and three synchronous ones, with writes, cancellations, signals and forks | Over 200,000 replies, each with its caller's rows |

## Leads

- `pennon-client` and `pennon-transport` still use `parking_lot`, so a contended lock in a forked child could meet such a bucket.
- Not run: a leak between tenants through the RPC `search` beyond its existing test, and indexes of older Lance versions.
