# Upserts that omit columns

**Problem.** An upsert replaced whole rows. The Python client turned a name that a dict lacked into
null, so `upsert([{"id": 1, "text": "a"}])` erased the row's vector, and Arrow data that lacked a
column was refused, so adding a nullable column broke every running writer.

**Options.**

| Option | Why not |
|---|---|
| The client reads the rows and sends whole ones | REST callers get nothing, an old handle does not know a new column, and each row crosses the network twice |
| A data file with only the given columns, as Lance's partial update | It rewrites that column for the whole fragment, or needs overlays. Row pages hold whole rows |
| Copy as each batch arrives, and answer `Conflict` if a copy is stale | A backfill of a table that is being edited would never land |
| Lock each batch's keys as it arrives | A stalled client would block edits, and two uploads could deadlock |
| **Receive everything, lock all keys, then copy** | Chosen |

Only the last was built; the others were rejected on paper.

**Design.** The commit's base version is the version that the copies came from, so safety rests on the
catalog's conflict check alone. The key lock only makes a retry rare: it takes a commit through another
node. After one, the node checks each segment's keys against its own history, and stages only the
affected segments again. The same check advances the base version every 10 s, or a merge of more than
120 s on a busy table would always end in `Expired`.

The size of the stored values is unknown in advance: 8 bytes of input can become a 50 KB row. The node
reads 32 rows, and sizes each later read from the one before.

An update is the same write without its absent keys. They stay in the commit's written keys, so that a
concurrent insert of one makes the update run again and is not missed.

**Cost.** A read barrier and a fetch before the upload, and the lock is held during the upload, so
large partial writes to one key run one after another at the store's latency. Small ones are
[queued](queued-edits.md). An upsert with every column
takes none of this path.

## Writes in flight during a backfill

At first a write was converted again after any change of columns. An independent history check then
saw rows whose new column was null or stale: `add_columns` had computed it while the commit lock held
those writes back, and they landed right after it. Such a write is now a `Conflict` if its
transaction id is older than the commit that added the values. An all-null column rejects nothing. A
write that is sent after that commit without the column still lands, as an old writer's must.

The node first searched its own history for that commit. One bulk commit, or an upload longer than
`history_s`, removed it, and the write landed. The search also took every schema change that replaced
a fragment for a backfill: dropping a backfilled column rejected writes, and restoring a dropped one
did not. The translation of a Lance commit now sets `is_backfill` from its files and field ids, each
history keeps the last backfill beyond its deltas, and the leader checks it at the commit. Searching
the catalog's deltas would not do, because an upload can outlast the conflict window too.

A transaction id's time lags the leader's by two network delays, so a write a few ms after a backfill got
a needless `Conflict`. Correcting for half of the round trip could make an id too new, and miss a real
conflict. The reply to a backfill waits 200 ms instead, after its commit lock is released.

## Versions that the node has truncated

Four more checks read the node's history: of row ids that are no longer live, of duplicate keys in an
append and in a Lance transaction, and of staged copies. They now send one query to the catalog when the
node lacks a version. Copies were read at one pinned version, which a short retention could expire.
They are now read at the head: the commit's older base version already proves that the rows are the same.

## A backfill

An update rewrites whole rows under a lock on its keys, so the size of a batch decides both figures in
[docs/performance.md](../docs/performance.md#edits): concurrent batches of 1,000 rows are fast and delay few edits, and one of 10,000 at a time is neither.

A large update stages several segments at once. In batches of 75,000 rows, one at a time, that raised a backfill from 7,100-8,000 to
15,000-17,000 rows/s, and the p99 of concurrent edits fell from 8.0-8.8 s to 2.5-3.6 s (three alternating runs of each, on a loaded machine:
`tests/measure_edits.py backfill --row-count 150000 --batch-size 75000 --thread-count 1 --memory-bytes 8000000000`).

Staging without the lock, and replacing the rows that changed meanwhile by a second fragment, was rejected on paper. Native commits would need
deleted rows in new fragments, and the last step of a million rows would still hold all keys for over a second.
