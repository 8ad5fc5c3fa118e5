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
| **Store a digest with the outcome** | Chosen: 16 bytes |

A command's digest covers all of it. A write's has the operation and a hash of its content. An id with
an outcome on one table is refused on every other.

## What the digest covers

The first digest covered only the keys and the row count, on the guess that ids repeat only by a
programmer's mistake. But the client drew ids from `rand::random`, whose state a fork copies. Workers that
were forked from one parent made the same id whenever they wrote in the same millisecond, and their
appends were acknowledged as repeats and dropped. The client now asks the operating system for each id.
Nodes never fork, and keep their generator.

| Option for the content | Verdict |
|---|---|
| Hash the bytes of the Arrow IPC stream | Needs no decoding. But a repeat with other batch boundaries, or other bytes under its nulls, would be told to use a new id, and would land twice |
| Hash the row pages, which a write encodes anyway | They have the table's schema and an update's stored values, and both change between attempts |
| Hash inside the conversion | No second decoding, but segments convert concurrently, and a write that fails in its conversion has no hash. It would get the outcome of other rows |
| **Decode each segment as it arrives, and hash its values with xxh3** | Chosen. It costs one more decoding, which copies nothing unless the stream is compressed |

A write that is rejected before its last row has no content hash. If its id has landed, it gets
`OutcomeUnknown`, not that outcome. A write of several segments therefore first asks the catalog whether its
id has landed, and then only hashes its rows.

Digests of format version 2 have no content hash, so for one transaction lifetime after the upgrade their
writes match any request with the same operation and table.

## A repeat whose table is gone

The node resolved the name, or checked the permission, before the catalog saw the id. A repeat after a drop
got `TableNotFound`, and after an overwrite it was told to use a new id: both mean "never lands". Now
a write that would be refused, or whose name has meant another table, asks where its id landed, and runs
against that table. Other writes make no extra request. After a rename, the old name cannot be told from a
reuse of the id on another table, so that repeat needs `table_id`. Storing the name with each outcome would
cost every commit, and still miss a rename during the upload.

## A refusal before any attempt

That lookup only read the catalog. A write that found no table got `TableNotFound`, which means "never
lands", and a delayed copy landed after an undrop. So did a drop, a change of a tag, and a write to a table
that had been renamed out of the key's namespace and back. Each such refusal is now recorded first, and the
lookup follows, so a copy that lands in between is found. A request that gave no table id is recorded under
an id that no table has, and its copies get the same refusal. At first they got "already used", which an
independent history check reported as an unjustified rejection. Resolving the name among the dropped tables
would not cover a rename or a later create.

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
