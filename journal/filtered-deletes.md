# Deletes by filter, the time to live, and erasure

## A delete by filter

It is a delete of row ids whose base is the version at which they matched, so the catalog needed no change. A search's filter
is limited to 32 million rows and 20 s. The delete evaluates 256 MiB of fragments at a time, and keeps each fragment's result while the fragment is unchanged. So it pins no
version for long, and a retry evaluates only the new fragments. After a lost race it locks the keys of its matches, or
rows that are edited all the time would win every attempt.

| Rejected | Why |
|---|---|
| Pause the table's commits during the last evaluation | It would also delete the rows that are written meanwhile, but stop every writer for a read that may need the store |
| Let the leader evaluate the filter | It has no values |

The filter reads whole rows, unless the search cache has its columns. So a time to live on a table whose time column does not fit that cache
reads the table at each check, and the checks are spaced by ten times their duration. A minimum for each fragment would end that.

## Erasure: not built

`purge` is to return once the rows that were deleted before the call are gone from every place below. A command that covers some of them would
be taken for a guarantee, so there is none. Only the list is checked, against the code and its documents; the steps are untried.

| Holds deleted rows | Step |
|---|---|
| Retained versions | A command records a **purge version** P, and expires every version before the rewrite below, whatever the retention. It is refused while a tag or a lease names one. It lists the versions that it gave up |
| Fragments with deletions | A forced merge of each, also of a single fragment. Files of dropped or replaced columns and of split dictionaries need it too |
| Index segments, with vectors, terms and values | A rebuild by the indexer, or a drop. A merge of segments must be shown to drop the entries |
| Replaced files, and the uploads of rejected writes and failed merges | Cleanup at once, without `orphan_age_s`. First raise the table's upload floor, so that no older upload can still commit |
| Files from before a registration | Cleanup owns them only once the retention is set, and never those of unregistered versions. List them, or refuse |
| Shared objects, with up to two copies of each small file, one unreferenced | Nothing records which table a losing or rejected copy belongs to. Give each object a trailer with its files' table ids and ranges. Then zero the ranges and rewrite it with `If-Match`, since file names embed the offsets. Simpler: compact every table out of the objects up to P, and delete them whole |
| The export | Export after the rewrite, and delete the earlier exports' objects |
| Keys in deltas, and predicates in Lance transactions | In the archive, whose objects hold all tables: write a checkpoint, and rewrite those objects without the table's blocks. In each voter's log and snapshot: force a snapshot after the history is truncated, and overwrite the freed segments. Rejections quote keys too |
| RAM, the search cache, and `pages` on each node | An extent's key does not name its table, so a node cannot list a table's extents. Record the table id in each region's table, and punch holes for the removed extents, or erase every region that is older than P |
| A node that is down | Keep the highest P in the cluster's metadata, and the last one that a node has finished in its directory. The node erases before it becomes ready |
| Spools, and a versioned bucket | Spools are unlinked, but their blocks are not overwritten. Old object versions need a lifecycle rule |

Each step can be repeated, so an interrupted purge is the same call again. The shared objects and the cache disk need a change of format first.
