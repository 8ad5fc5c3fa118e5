# Recycling fragment ids

## The problem

Each small commit makes one fragment, and Lance's fragment ids have 32 bits. At 5,000 commits a second
a table used them all in ten days, and then refused every write.

What Lance 15 does with them (`lance-table`, `manifest_build.rs` and `format/manifest.rs`):

- A writer takes `max_fragment_id + 1`, and raises `max_fragment_id` to the highest id in the manifest.
  So a stock writer needs free ids *above* every live fragment.
- Fragments are sorted by id, which is the scan order.
- Ids are in index bitmaps, in the row addresses inside BTREE and some other indexes, in the names of
  deletion files and in the fragment reuse index. Without stable row ids they are half of `_rowid`.
- Its caches key a fragment by id and by content, version or file name, so a reused id is safe there.

## Options

| Option | Verdict |
|---|---|
| Native commits reuse the ids of compacted fragments, below a high-water mark | Stock writers still run out, and a table that is already near the limit is not helped |
| Wrap around into the largest gap | The same: Lance restores the high-water mark from the live ids |
| Compact every high fragment to a new low id | Rewrites the table every few days, and needs stable row ids |
| Renumber, and translate index addresses with `local_fragment_aliases` | The field exists in Lance 15 but is reserved: no reader supports it. It would keep BTREE coverage, so use it when one does |
| Renumber all fragments from 0, in order | One id names two fragments in consecutive versions, and every fragment loses its BTREE coverage each time |
| **Renumber only the ids from 2^30 on, into unused ids just below** | Chosen |

A fragment moves at most once in its life, its new id was unused in the parent version, and a table
that is registered with low ids and a high counter moves nothing. One cycle has 2.7 billion ids, six
days at 5,000 a second. The delta lists id pairs only, since a copy of the fragments would hold
every row id.

## What had to follow

- **Writes in flight** hold addresses. They used to be moved only if their fragment id had left the
  head, which a reused id defeats. Now a row is moved unless it is live at its address.
- **Lance clients** see a `Rewrite`, so an edit of a moved fragment retries and an append lands.
- **Indexes of row addresses** are dropped. See below.
- **A removed fragment in an index bitmap** tells Lance to filter results, so it gets a new id too.
- **The fragment reuse index** would translate recycled ids. It is dropped, with every index.
- **Cleanup** compared fragment ids to decide what a tag holds. An old tag would have held all later
  garbage, so recycled ids use the version of the fragment's rows.

The property test found one fault in the first design: a compaction whose source had been emptied by
deletes took the fragment that was then moved *to* that id for its source.

## Stale index entries

The first design kept an index of row addresses, and removed the moved fragments from its bitmap, by
which Lance masks entries. That was wrong. A Lance compaction of covered fragments gives its output a
recycled id and adds that id to the bitmap, so the old entries match again: a filtered `delete` removed
other rows. The test missed it because it ran `optimize_indices()` before the compaction.

| Option | Verdict |
|---|---|
| Drop only the indexes whose bitmap has a recyclable id | The bitmap does not bound the entries: Lance removes a fragment from it and keeps the entries |
| Rewrite the index files | Needs a query engine, and code for each index type |
| **Drop every index of row addresses, and list it in `pennon status`** | Chosen |

An index can also enter a table after the renumbering, so the state records the version of the last one
(`Numbering`).

- **A build that began earlier** conflicts in Lance only if it covers a moved fragment, not a deleted
  one. It is refused by its `dataset_version`. That holds for indexes of row ids too, whose bitmap
  would cover a later fragment.
- **A table of format version 2, one registered with part of its history, and a restored version**
  do not show whether their
  indexes outlived a renumbering. If the table has used a recyclable id, one version drops them and
  moves nothing. Moving would reuse ids that were assigned seconds ago. The cost is a needless
  rebuild for a table that passed 2^30 and was never renumbered.

## Other counters

Versions, row ids, table ids, Raft indexes and feed positions have 64 bits (63 for row ids), which is
millions of years. The two 32-bit counters, transport request ids and io_uring batch ids, wrap around;
request ids skip those in use, and a batch ends long before its id returns.
