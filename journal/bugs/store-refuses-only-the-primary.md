# A primary that the store refused failed every write

Found by a model that tested wrong clocks. Cases: `skewed_primary_fails_all_writes` and `primary_without_upload_permission_fails_writes`.

## Symptom

With a clock that was 20 minutes wrong, or without the permission to upload, a table's primary answered each write with `Internal`. No other node took the writes or the jobs.

## Cause

Only a store that did not answer started an outage. A refusal counted as a fault of the whole service, and the check of the store's link only read.

## Fix

After a refusal, the node uploads a probe, and asks up to three peers to upload one. If only its own fails, the error becomes `Unavailable` and an outage starts. Native clients and forwarding nodes then go elsewhere, and
other nodes take its jobs. If the peers are refused too, the error stays `Internal`, so a wrong bucket policy is still reported at once. A list of error codes would not tell these apart: `AccessDenied` can be either.
A load or a fetch for a peer that the store refuses is `Unavailable` too, and the peer reads the store itself.

## Cost

While it is refused, a node causes up to four small uploads in 500 ms. The probe of a peer needs cluster version 7.
The node stays the primary in the placement. A REST write that it receives itself gets 503, and a read through its REST API or its gateway still gets the refusal.
