# Writes continued after their caller had left

Found by a model testing writes under overload.

## Symptom

After a burst on one row or a long store outage, the row admitted no write for tens of minutes, and the node
refused other tables' writes. A REST write whose connection had closed replaced a newer value. Dropped uploads
kept their slots for 60 s. A long update never landed.

## Cause

Only a small native write watched its connection, and a client that timed out told the node nothing. Only
streamed writes renewed their ids, and a write with an expired id held its keys for 5 s of retries. Waiting
writes could fill the pool of messages.

## Fix

One supervisor runs beside every write. It renews the id, and stops the write if the id has expired or the
caller has left. Clients and forwarding nodes send `CANCEL_WRITE`. The wait for keys has a deadline, and
waiting messages have a share of the memory.

A timeout spares a write that has locked its keys. Otherwise an update that takes longer than `write_timeout`
could never land. Newer writes of its keys wait behind it or conflict with it, and it is not retried, so it
replaces none of their values.

## Tests

The cases `expired_writes_block_key`, `store_outage_blocks_node_writes`, `closed_rest_write_is_not_cancelled`
and `long_update_id_expires`, `tests/test_write_cancellation.py`, and `dropped_uploads_release_their_slots`.

## Cost

One timer and one map entry for each write, unmeasured. Large writes to a contended key get `Overloaded`
sooner.
