# A write lands after a definite `PermissionDenied` or `LimitExceeded`

**Found by:** models testing the errors of repeated REST writes.

**Symptom:** An insert is still uploading when its repeat with another key gets 403, and then lands. A request that a small node has refused
with 413 lands if its caller sends the same id to a larger node. Two native clients that share an id follow the same rule.

**Cause:** The refusal was definite if the id had not landed at the time of the lookup. It was not recorded, so it did not stop
an attempt with another key or on another node.

**Fix:** For a key with a write grant, which can already use up any id, a node records a REST 403 or 413 before that lookup.
It also records its refusal of a native Lance transaction whose JSON is too large to parse.

**Test:** The cases `rest_write_lands_after_413` and `write_lands_after_refusal_of_write_key`.

**Cost:** One log record for each such refusal, and 504 while the catalog takes no commits. A corrected request needs a new id.

## A read key (`refusal_of_read_key_is_scoped_to_it`)

A node cannot tell a first attempt from a repeat whose predecessor is still in the network. So it has three choices, and each was tried:

1. Record the refusal (`95e4a1f`). A read key can then [fail another key's write](read-key-decides-transaction-outcome.md).
2. Answer `OutcomeUnknown` (`efab358`). A first attempt then [never gets a definite error](permanent-refusal-stays-unknown.md), which takes only plain use.
3. Refuse and record nothing. An attempt with another key can then still land.

No server avoids all three. "The read key's request comes first, and the writer's follows" and "the writer's request is delayed in the network"
are the same sequence of requests, and the first must land. A lookup among the running writes would only narrow the interval.

So the third is the rule: a landed outcome belongs to its id, and a read key's refusal to that key. Grants never change, so the refusal is permanent
without a record. Once the id has landed, a key that may write to the table gets the outcome, and any other gets `OutcomeUnknown`.
The earlier case `rest_write_lands_after_403` expected the 403 to bind other keys, which contradicts `read_key_rejects_other_tenants_write`.

## A native message over a node's limit (`native_delete_lands_after_size_refusal`)

The transport refuses a delete or a Lance transaction by the size in its header, so the node never reads the id. The client already asked
whether the id had landed before it reported that refusal. That request now records the refusal first, with the function that REST uses, so it
holds on every node. Its encoding is unchanged, so released clients get the fix too.

One limit for all nodes was rejected. A constant must fit the smallest node, and would refuse the deletes of 72 MB that a node of 1 GiB accepts.
The minimum over the current nodes changes when one restarts with more memory, which is the case's trigger.
