# A write goes to the table that it read

## Problem

A REST write named its table only by name. Versions and row ids start again in each table, so after
an overwrite or two renames, a write with `base_version=1` or `row_ids` passed every conflict check of
the next table of that name, and changed its rows. The Python client's `commit` had the same fault
between its description of the table and its REST request.

## Options

Every route now takes `table_id`. The question was what to do with a write that lacks it. Only the
last option was built, so there are no measurements to compare.

| Option | Why not |
|---|---|
| Always require `table_id` | It breaks every REST program with `base_version`, and the earlier release refuses the parameter, so no order of deployment works |
| Continue the version numbers of the name's last table | Row ids still collide, and a renamed or registered table has its own numbers |
| Remember a name for the transaction lifetime | A client can keep stable row ids for months |
| A Bloom filter of former names | It refuses unrelated names at random as it fills, and cannot tell that an undropped table has its own name again |
| A map from each former name to its table | Chosen |

## Choice

The catalog records a 64-bit hash of each name that a table with a version has left. When a table
takes a name, the catalog tells the cache nodes whether another table has had it. That flag is not in
`TableInfo`, because released clients decode that type.

The map holds 100,000 names. Beyond that it is emptied, and every name taken later counts as reused:
forgetting a name must cause a refusal, never a wrong write. A restored catalog treats every name the
same way, since the archive lacks the last tables and versions.

Formats 1 and 2 recorded no renames. The migration takes the names of the dropped tables that it still
has, and trusts the others, for the reason in the first row above.

pylance cannot add a query parameter, but it sends configured headers. So `x-pennon-table-id` is also
a request header, and the dataset of `to_lance()` sets it.
