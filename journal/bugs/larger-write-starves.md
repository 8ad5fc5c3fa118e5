# The limit on waiting requests starved a larger write

Found by a model testing an earlier fix.

## Symptom

An update of 1.8 MB never landed beside 64 jobs that updated the same keys with 400 KB each. One table could
also take the whole limit.

## Cause

Refused requests had no order, so smaller ones took all freed room.

## Fix

Room is kept for each table's oldest refused request while its client repeats it, and a table with few waiting
requests may exceed the limit by half. Queueing for the room would hold the memory that the limit protects.

## Tests

The case `larger_write_starves_on_contended_key`, and
`full_queue_keeps_room_for_its_oldest_refused_write_and_for_other_tables`.

## Cost

Waiting requests can take 1/32 of the memory instead of 1/48.
