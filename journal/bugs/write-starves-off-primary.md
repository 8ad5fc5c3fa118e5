# A large write on another node than the primary was starved

Found by a model testing write conflicts.

## Symptom

A REST update of 9 MB lost all 32 attempts against one serial writer of one of its rows.

## Cause

A large or chunked body is not forwarded, so the write locked its keys only on a node that no other writer
used.

## Fix

After a lost race, such a write also locks its keys on the primary, under a lease that it renews. Forwarding
larger bodies would only move the size at which it starves.

## Tests

The case `rest_update_starves_off_primary`.

## Cost

A write that loses no race is unchanged. A node that dies with such a lock delays writes to those keys by up
to 5 s.
