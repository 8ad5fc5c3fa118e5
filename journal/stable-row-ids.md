# Stable row ids for an ordinary Lance table

## Problem

Lance and LanceDB create tables without stable row ids. Pennon cannot compact one, since that would change the ids that
readers hold: a table had 3,001 fragments after 15 s of commits. Lance's own migration refuses a table with an index, and numbers the rows again.

## The ids

A row's id becomes its address, so no index entry and no saved `_rowid` changes. New ids must exceed every address that
an index may still hold. The first plan started them at `(max_fragment_id + 1) << 32`. They continue the last fragment instead, if it has
the highest id. A table of one fragment, as most new ones are, then has the dense ids of a native table, and 32-bit offsets in its manifests.

The locator, the shard planner and the key index already handled such ids, as those of tables without stable row ids. A recovery adds 10^12 to the next id,
which passes any lost append. If it loses the conversion, it skips 2^22 fragment ids, and so passes every id of the lost one.

## When

| Option | Result |
|---|---|
| A second commit after a creation or registration | Not built. Programs count versions, and every creating handle would be outdated at once |
| **Creation: in version 1** | Lance 14 and later read a version back if the reply omits it, as for an overwrite that keeps its key. A commit by PUT has no such reply, and Lance 14 [mishandles the ids](bugs/row-ids-expose-old-lance.md), so both are left out |
| Registration: only in the fence | Built first. Lance then refused `restore()` of every earlier version: "stable row ids were enabled after it" |
| **Registration: in every registered version** | The gateway generates their manifests, so the bucket's stay as they are |
| **Otherwise: a commit once the table has 32 fragments** | For the tables of earlier releases and of older Lance clients. Its transaction is a Rewrite of all fragments, so an outdated edit retries and an append lands |

A failed registration leaves the empty version without row ids or a key.

## Reused addresses

An overwrite by Lance 10 or older starts the fragment ids again. A `_rowid` from before it then became the stable id of another row, and a take or a delete
with no version, which the table had refused until then, hit that row (`old_address_deletes_other_row`).

| Option | Result |
|---|---|
| New ids for the rows of reused fragments | Rejected. Their indexes and saved ids would be invalid |
| No conversion | Rejected. Such tables are ordinary, and would never be compacted |
| Search the history at the conversion | Rejected. It is unbounded, and misses expired versions |
| **Record the end of the earlier addresses, and require a version below it** | Chosen. A registration finds the reuse in the manifests, and a commit in its overwrite. New rows get ids above it. The record is a key of the Lance configuration, so it outlives a deregistration, and a user can remove it |

Format 5 kept no record, so the conversion of its tables covers all their addresses. Those needed a version before, too.
A reuse whose earlier manifests were deleted before the registration leaves no trace in the bucket.

## Deferred remaps

Lance 15 refuses a table that has both stable row ids and a fragment reuse index. The conversion removes that index, but only once
every segment is newer than it. Dropping the older segments and requesting a rebuild was rejected: a manifest does not record all the
options of an index, so it would come back as another one, and full-text queries fail meanwhile. The table's job reports the index instead.

## Not converted

A table of the legacy format, which Pennon cannot write. One whose fragment ids have reached 2^30, so that an address may have been
reused. One whose schema opts out, for users of `defer_index_remap`, or of Lance 14 writers beside a BTREE index of Lance 15.
