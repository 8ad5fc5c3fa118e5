# Writes that bypassed a key queue starved others, or were starved

Found by a model testing write conflicts.

## Symptom

A long update never landed beside REST upserts through another node. A delete by row id lost all 32 attempts
against upserts of one of its rows.

## Cause

A forwarding node made the write itself after 5 s in the primary's queue. A delete by row id queued under its
row ids, and the upserts under the key.

## Fix

A forwarding node waits for as long as the primary's queue may take, and pings the connection meanwhile. A
delete by row id with no base version joins the queues of its keys after its first lost race. Doing so at once
would read the keys of every such delete twice.

## Tests

The cases `forward_timeout_starves_update` and `row_id_delete_starves`.

## Cost

A forwarded write leaves a dead connection after about 7 s instead of 5 s.
