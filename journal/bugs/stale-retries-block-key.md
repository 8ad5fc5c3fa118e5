# A retry that could never win held its key

Found by a model testing write conflicts.

## Symptom

A client that retried through one stale snapshot every 20 ms kept all other writes from an idle key.

## Cause

Each retry inherited the oldest position, lost, and reserved it again.

## Fix

A retry inherits a position only if its base version includes the commit that it lost to. A limit on the
number of retries would penalize a correct client in a long queue, which is rejected once a second.

## Tests

The case `stale_retries_block_key`, and `retry_that_has_not_seen_the_winner_inherits_no_position`.

## Cost

None.
