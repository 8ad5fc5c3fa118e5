# A primary that could not reach the store stalled writes

Found by a model testing partitions.

## Symptom

Of nine updates of one key, one landed every 10 s, and the rest timed out.

## Cause

Each held the key for the store's whole retry timeout before its client tried another node.

## Fix

After a failed upload the node uploads a probe twice a second. If none succeeds for 5 s, writes with rows fail
after 2 s, all at once. Refusing them immediately would also refuse the first writes after an outage. The node
stays primary.

## Tests

The case `primary_without_store_stalls_writes`.

## Cost

Each write loses 2 s on such a node. In a long outage of the whole store, a REST write gets `Unavailable`
after 2 s instead of 10 s.
