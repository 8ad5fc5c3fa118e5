# A keyless delete expired before the end of the conflict window

Found by a model testing an earlier fix.

## Symptom

With a short retention and no stable row ids, a delete through a recent snapshot got `Expired`.

## Cause

The check for inserted rows loaded the base version as a read does, which needs it to be retained.

## Fix

It loads the state from the catalog's conflict window.

## Tests

The case `keyless_delete_base_expires_early`.

## Cost

None.
