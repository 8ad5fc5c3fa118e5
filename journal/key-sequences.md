# Keys that need no index, and who gets resident ones

## Problem

3 billion rows in 2,400 tables on 15 machines loaded, and then collapsed under fetches. The nodes loaded 13 to 19 million resident keys a second without end,
and built 1,460 key runs a second with 2,600 store reads. Those keys were consecutive integers, and each took 15 B of disk, 20 B of RAM and a page read.

## Sequences

| Option | Verdict |
|---|---|
| One map from ranges of keys to row ids for the table | Not built. It survives upserts, but a Lance `update` of a key invalidates it, and it needs new replicated state |
| A cache page that says that a fragment's keys are consecutive | Not built. A node would need every such page before its first lookup, and the store after a loss |
| **A mark in the metadata of the data file** | Chosen. It is replicated and archived with the fragment, reaches no manifest, and disappears if a client changes the file's fields |

The mark says that each key exceeds the first by as much as its row id does. Offsets would not do, because a [range merge](range-merges.md) leaves gaps.
The writer does not know the row ids, so the mark names their number of runs, and an upsert that gets others has no sequence.
A computed row counts only if the locator puts it in that fragment, as for a run's hit. An upserted row is therefore found through its new fragment.

Page keys and assemblies ignore the mark. Otherwise each file would have had its own assembly after a schema change, in a cache of bounded size.

A table that consists of sequences has no key shards, so the replicas of shard 0 resolve all its `get`s. Files that Lance clients wrote have no mark until they are merged.

| 60 million rows in 300 tables on six nodes, at 10,000 fetches and 400 commits a second | |
|---|---|
| A node's indexes | 7 to 13 MB |
| Key runs built, and store reads a second | 32, and 2 |
| Fetch p99 | 4.6 ms |

## The budget for resident keys

The cause of the endless loads was read from the code. **Two runs on one node with three times its budget in keys did not reproduce it**, before or after the change.

- Each second's measurement forgot the keys that were admitted and not yet loaded, so a slow node admitted far too many.
- It still counted those that were being freed, so the node then evicted far too many.
- A paged table kept the keys of its small merges resident only if it was too large ever to be resident, and the budget was under three quarters used. Each merge of any other built a run.

One round now decides all admissions and evictions, and counts both kinds of pending work. A table in use is replaced only by one with four times the requests for each byte,
and only if that repays the load within a minute. The costs in that rule are estimates.

A node without the keys of a sharded table pages them, however few are outside sequences. The first version kept 60 to 80 MB of upserted keys on each such node.
