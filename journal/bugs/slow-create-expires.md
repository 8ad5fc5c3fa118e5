# A create with a slow start could not publish its table

Found by a model while it changed the renewal of transaction ids.

## Symptom

A REST create whose schema arrived in the last third of its id's lifetime, or later, ended with
`OutcomeUnknown`.

## Cause

The catalog renews the ids of a create's other steps only once the table is staged. The existing test passed
because a renewal happened to follow the staging by 0.4 s.

## Fix

The node renews all three ids.

## Tests

`test_slow_uploads_land_once_on_every_rest_route`, which failed once renewals came up to 250 ms later.

## Cost

Two more catalog records for each renewal of a create.
