# One request for each transaction id, and creation in one step

## The problem

Outcomes were keyed by transaction id and table, and all commands shared one table slot. A create that
reused an id got another namespace's table. A delete that reused an insert's id answered 200 and deleted
nothing. A REST retry after a drop and a create found no outcome under the new table id, and landed again.

## Options

| Option | Verdict |
|---|---|
| Derive the internal id from the id and the request | A reused id then lands as a new write, and `versions()` shows ids that no client chose |
| Compare the repeat's intent with the first delta | A repeat often has no intent: it is rejected on the node, because its own keys now exist. An update's rows also differ between attempts |
| Hash the body | A streamed write can be rejected before its body ends, and a retry may encode the same rows differently |
| **Store a digest with the outcome** | Chosen: 8 bytes |

A command's digest covers all of it. A write's has two halves, the operation and a hash of its keys and
row count, and an unknown half matches anything. The values are not covered. An id with an outcome on one table is refused on every other.

## Creation

An overwrite dropped the old table and then renamed the new one, and a failed create left a declared
name that a retry took over with the old retention. One catalog command that also carries version 1
would leave uploaded files with no owner after a failure. So a table is staged under a name that holds
the delimiter, which no client can create, and one command drops the old table and renames the new.
It costs one more log entry for each create.

The node does not drop a staged table after a failure: another attempt of the same transaction may be
about to publish it. The catalog drops it at the upload floor.

The staging command's id is derived from the transaction's, so the renewal of a slow upload's id renews
it too. Otherwise a late retry could not find its staged table.
