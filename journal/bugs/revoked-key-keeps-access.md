# A revoked key still committed and read

Found by a model testing security.

## Symptom

A request that was open at the revocation committed, even in another tenant's later namespace. Requests that
waited on a node that was cut off from the catalog read later rows and committed once its link returned.

## Cause

A key was checked once, at the start of a request, against the grants that the node had then.

## Fix

A write carries its key, also to the primary, and is checked while it runs and before each request that
commits. That check needs a read barrier which is newer than the request. Reads are checked again before their
reply, since their barrier can bring the revocation. The same checks find a table that has left the key's
namespace.

The catalog does not check keys, so a commit that a node has already sent can land after the revocation. A
registration or deregistration is authorized after its whole request has arrived, and then finishes.

## Tests

The cases `revoked_key_keeps_writing`, `revoked_key_overwrites_next_tenant` and
`revoked_key_passes_lagging_node`, and `tests/test_write_cancellation.py`.

## Cost

For keys other than the root key: a second lookup of the grant in each fetch, and a shared read barrier before
a commit unless one has just passed. Unmeasured.
