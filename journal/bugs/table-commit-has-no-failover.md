# `table.commit` had no timeout, failover or reliable repeat

Found by a model testing the clients.

## Symptom

It waited for a paused node, failed during a rolling restart, and denied a landed commit after its table was
dropped.

## Cause

It described the table, and then sent one HTTP request to one node, with a timeout of 120 s.

## Fix

It is a request of the binary transport, by table id, and is sent as every other write is. The client's HTTP
code is gone.

## Tests

The cases `commit_waits_for_paused_node`, `table_commit_fails_in_rolling_restart` and
`repeated_table_commit_denied`. A test in `tests/test_table_ids.py` expected `TableNotFound` after a rename
between the two requests. It now checks that the commit lands in the renamed table and leaves the name's new
table unchanged.

## Cost

The new client needs upgraded nodes.
