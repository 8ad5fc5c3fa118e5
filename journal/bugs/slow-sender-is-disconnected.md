# Bulk loads disconnected every slow sender

Found by a model testing slow clients.

## Symptom

While any request waited in the pool `large`, a client on a 5 Mbit/s link lost its connection in each attempt
of a 1.5 MB append.

## Cause

Contention in any of four pools counted against a request that held memory in only one.

## Fix

A partly sent request or HTTP body is closed early only for contention in its own pool. Unread replies keep
the wider rule, since the connection does not know which pools they hold.

## Tests

The case `slow_client_write_starved`.

## Cost

None.
