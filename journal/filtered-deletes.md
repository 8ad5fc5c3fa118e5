# Deletes by filter, and the time to live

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

Erasure is in [purge.md](purge.md).
