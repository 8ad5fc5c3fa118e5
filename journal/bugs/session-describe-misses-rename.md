# A session's `describe()` returned a table's earlier name

A model that checked a record of requests found it. After `list_tables()` had shown a rename, about a third of a session client's
next `describe()` calls returned the old name, from a replica whose feed lagged by 20 ms. No version regressed.

## Cause

A session read requires a minimum version, but a description also holds the name, the tags and the retention, which change without one.

## Fix

A description of the latest version is always linearizable. Recording each reply that shows such a change would need a rule for
every command and query. It costs a session client one round trip to the catalog in `describe()` and `table.commit`. Fetches are unchanged.

## Test

The case `session_describe_precedes_listed_rename`.
