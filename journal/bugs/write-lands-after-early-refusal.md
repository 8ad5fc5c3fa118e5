# A write lands after a definite `PermissionDenied` or `LimitExceeded` (partly open)

**Found by:** models testing the errors of repeated REST writes.

**Symptom:** An insert is still uploading when its repeat with another key gets 403, and then lands. A request that a small node has refused
with 413 lands if its caller sends the same id to a larger node. Two native clients that share an id follow the same rule.

**Cause:** The refusal was definite if the id had not landed at the time of the lookup. It was not recorded, so it did not stop
an attempt with another key or on another node.

**Fix:** For a key with a write grant, which can already use up any id, a node records a REST 403 or 413 before that lookup.
It also records its refusal of a native Lance transaction whose JSON is too large to parse.

**Test:** The cases `rest_write_lands_after_413` and `write_lands_after_refusal_of_write_key`.

**Cost:** One log record for each such refusal, and 504 while the catalog takes no commits. A corrected request needs a new id.

## Open: a read key (`rest_write_lands_after_403`)

A node cannot tell a first attempt from a repeat whose predecessor is still in the network. So it has three choices, and each was tried:

1. Record the refusal (`95e4a1f`). A read key can then [fail another key's write](read-key-decides-transaction-outcome.md).
2. Answer `OutcomeUnknown` (`efab358`). A first attempt then [never gets a definite error](permanent-refusal-stays-unknown.md), which takes only plain use.
3. Refuse and record nothing, as now. It goes wrong only if the attempts of one id have different keys.

A lookup among the node's running writes would pass the case, but not with a second node or a delayed request, so it was not built.

## Open: a native message over a node's limit (`native_delete_lands_after_size_refusal`)

The transport refuses a delete or a Lance transaction by the size in its header, so the node never reads the id. The client would have to ask
the node to record the refusal. That needs a new request in the protocol, and was not tried.
