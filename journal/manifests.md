# Manifests as views, and manifests as input

## Generating

**Problem.** Any node may serve any range of any version's manifest, so all must produce the same
bytes. Lance's serializer writes hash maps in iteration order.

Only the schema and the configuration have maps, and commits rarely change them. They are encoded once,
sorted, into the table's definition, and a manifest is those bytes followed by a second protobuf
message with the fragments. Features that put maps into fragments or indexes are refused. Generation
takes 0.13 to 0.22, 1.2 to 1.4 and 14 ms at 100, 1,000 and 10,000 fragments in shared objects, at 198
bytes each (`cargo run --release -p pennon-lance --example measure`).

A client that has committed keeps its own manifest, and reads the index section and the transaction
from the generated file at its own offsets. The sections therefore have Lance's order, and fragment
bitmaps are run-compressed as Lance does it.

## Lineage

**Problem.** A manifest holds the creation and update version of every row, as runs. Compaction merges
fragments but not runs, so each small commit adds about 28 bytes to every later manifest, and a stock
writer reads every manifest that is newer than its own.

Compaction now writes long lineage into Lance's hidden columns in its output file, which costs no
extra store request. The catalog keeps its own compact copy, so neither it nor a later compaction
reads those columns.

One run each on `pennon dev`, on a heavily loaded machine, after 20,000 commits of 4 rows, with about
500 more landing each second:

| | Inline | Spilled |
|---|---|---|
| Manifest | 619 KB (90 fragments) | 37 KB (229 fragments) |
| Stock append, three in a row | 392, 178, 327 ms | 197, 184, 147 ms |
| Stock upsert, three in a row | 5.3, 1.4, 1.1 s | 1.7, 2.6, 2.5 s |
| Stock upsert, table idle | 251 to 444 ms (13 fragments) | 365 to 715 ms (131 fragments) |

At this size spilling does not speed up upserts: Lance loads the spilled columns to commit one, and
the runs had different fragment counts. It is the default because the inline manifest grows without
bound, by 28 MB for a million commits. `lance.row_lineage.spill = false` turns it off.

## Translating

**Problem.** A stock client sends a whole manifest. The catalog needs a delta, and must refuse a
manifest that does more than its transaction says.

Replaying the transaction with Lance's `build_manifest` and comparing was considered and not built.
The replay needs inputs that the transaction's protobuf lacks, such as the fragment reuse index, and
any difference between the client's Lance and the server's would refuse a valid commit. Instead the
manifest is translated to a whole state, reusing each fragment whose message is unchanged, and the
delta is the difference of two states. The transaction is reduced to permissions: which files,
deletion files, fragments and indexes it names, and whether it may change the schema. One code path
serves every operation, and registration too.

Found in review, not by a test: Lance allows one data file in two fragments, but Pennon's cleanup
would delete it with the first. Such a commit is refused.

## Export

**Problem.** A writer with the bucket's credentials could commit on top of an exported version.

Detection alone reports a fork only after that writer's commit was acknowledged. Exported manifests
instead carry a writer feature flag that no Lance release knows, so pylance reads the table and refuses
to append, overwrite or delete. Detection remains for the time before a table's first export, since
registration writes nothing. Its first form looked only above the exported version, and so would have
missed a fork that raced with an export. It now checks that the newest manifest which Pennon did not
write is one that the table was registered with.

An export costs a listing, a manifest, two requests for each file in a shared object and one for each
changed deletion file. A fixed interval would make that cost grow with the number of tables, so each
node has a request budget instead, and tables that have paused, and so have been compacted, need no
interval at all.
