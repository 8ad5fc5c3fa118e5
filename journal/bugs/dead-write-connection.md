# A silent write connection was never replaced

Found by a model testing the clients.

## Symptom

After a NAT lost its state, reads recovered, and every write to that node timed out.

## Cause

The client pinged only on a read connection.

## Fix

A slow write pings on its own connection, which is closed if it makes no progress. A fixed timeout would close
a slow link for ever, since the ping waits behind the rows. So the timeout grows with the bytes before the
ping, and a large write on an idle connection sends its ping first.

## Tests

The case `dead_write_connection_is_kept`.

## Cost

At most ten pings a second for each node. A connection that dies in the middle of an upload is replaced only
after about a minute.
