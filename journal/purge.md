# Purge

## Problem

With a retention of 1 s, a deleted row's text was still in the table's files, the shared objects and the cache disks after 7 minutes. String keys
are also in the archive and in the voters' logs. A command that covers some of those would be taken for a guarantee.

## Design

The table's primary merges the affected fragments, has the indexes built again, and exports. One command then gives up the earlier versions.
Cleanup's own check and marks delete the files, and the leader zeroes the table's parts of the objects that tables share.

| Decision | Rejected |
|---|---|
| Refuse what could still name an old file: an upload floor for the table, a floor for merges, and the first retained version | Waiting out cleanup's delays: 8 minutes, and a day for rejected uploads |
| Set the floor before the rewrite, so that no retained version has an older shared file, and all of the table's ranges can be zeroed | Keeping a list of the live ranges, which the state machine would have to check Lance commits against |
| A trailer in each shared object, with a hash of the location | The table id, which a restore changes. Merging every table out of the objects, which gives up other tables' versions. A Bloom filter in the object's id: 32 bits would pass about 35% of the objects at 14 files each |
| The table's hash in the highest 32 bits of each extent key | A table id in each region's entries, which every insert and peer message would carry. Dropping the whole cache. The cost is one cold start at the upgrade |
| Keep the pages of the head's files | Dropping all of the table's pages on every node at once |
| A new archive of the table from memory, and zeros in the old objects | Rewriting the objects without the blocks, which moves other tables' addresses |
| Build each index again from its details | Merging its segments, which keeps centroids that derive from the deleted vectors. Dropping it first, which makes searches scan meanwhile |
| Any tag refuses | Deciding whether a tagged version holds a deleted row |

## What failed

The first build passed its own test of the store, and a model with an independent byte search found these.

| Finding | Cause and fix |
|---|---|
| Every write failed after a purge | A write without a base version waited for "version 1" through the check of a pin |
| A key stayed in a snapshot after a deregistration and a registration | The removed table's history and rejections had another id. Both are now cleared |
| Keys stayed in all logs after a forced admission of a voter that had missed the purge | The import of a purged table now erases the log again |
| Text stayed on a cache disk after a crash | A saved region table named pages that the row had taken since, under another table's key. The first erasure of a process now checks every recovered extent. Checking only first pages would be 256 times cheaper, and misses batches that finish out of order |
| Two purges failed with 412 | They exported one version. That is now repeated |
| A run that its caller had left gave up versions after the call had returned from another node | A run now commits only after a poll that follows the choice of its version by 2 s |
| A node with its disk tier turned off kept its old file | The erasure removes it. The first fix removed any `pages` in the working directory of a node with no `data_dir` |
| A paused node uploaded the row after the purge | **Not fixed.** Its request cannot be told from a new write. The node is reported, and a repeat erases the upload |

## What stands in the way

The scan reads 2,400 shared objects a second (8,045 in 3.3 s, with 256 reads in flight at 65 ms). Hubline writes 576 a second, so a day's objects take
6 hours, and a first purge after the default retention of 7 days takes 40. The listing alone would take 6. The fix is for each node to record
the tables of its objects in a summary for each minute, with a scan only of the minutes that a crash has lost.

A fragment whose rewrite outlasts the conflict window of a busy table cannot be purged, as it cannot be compacted.

## Acceptance checks

| Item | Evidence |
|---|---|
| 1. The programs pass | `erase`, `default_table_never_compacts` (2 fragments after 2,000 commits), `register_old_history`, `old_fixtures`, `partial_updates_serialize`, `inferred_null_column` and `json_column_refuses_dict` each passed twice on `pennon dev` with disk tiers, unchanged. `failed_create` is covered by `test_failed_create_or_overwrite_changes_nothing` |
| 2. Registration of 10 million rows | Not measured again. docs/performance.md: 0.97 s, or 3.5 s with the check of a key, and 33 to 75 fragments for 600 s |
| 3. Purge | `tests/test_purge.py` searches the bucket, each node's directory and its log file, also after a SIGKILL of the client, the primary and the leader in mid-purge |
| 4. Hot edits | Not measured again. docs/performance.md: 2,321 to 2,454 commits/s with one key a commit, and 1,083 to 1,499 with ten, which misses. `test_200_incrementers_count_once_while_nodes_and_leaders_are_killed` covers the counter |
| 5. Backfill | Not measured again. docs/performance.md: 36,339 rows/s in 8 concurrent batches, with a p99 of 171 ms for the edits |
