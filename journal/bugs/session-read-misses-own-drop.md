# A session read returned rows of a table that the client had dropped

Found by a model checking a record of requests.

## Symptom

With one replica 15 ms behind, `get` returned a row after the client's own `drop_table` in 15 of 60 rounds, also after
another `get` had answered `TableNotFound`. In 36 of 200 rounds, a snapshot was older than the latest version that an error had named.

## Cause

A drop or an error has no version field, so the client recorded nothing, and a lagging replica answered its next session read.

## Fix

The client counts the replies that may show such a state: a drop or replacement of a table or namespace, or a definite
error. After one, the next latest read of every table is linearizable. A count for each table would miss
the replies that do not name an id. A list of tables does the same for each table that it lacks.

## Test

The cases `session_read_misses_own_drop` and `session_read_older_than_error`.

## Cost

One read barrier for each table that is read after such a reply.
