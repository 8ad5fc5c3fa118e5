# Tasks on one connection starved each other

Found by a model testing write conflicts.

## Symptom

Of 16 asyncio tasks that incremented one counter through one connection, some waited far longer than with a
connection each.

## Cause

They had one writer id, so the winner's next write took the position that the node kept for a loser's retry.

## Fix

A thread or task gets its own id once it commits beside other writes of its client to the table. An id for
every task from the start would cost each retry that runs in a new task its position, as under
`asyncio.wait_for`. Attempts that each run in a new task, and futures within one Tokio task, still share an
id.

## Tests

The case `shared_connection_starves_writer`.

## Cost

A retry that moves between the threads of a pool during concurrent writes can lose its position.
