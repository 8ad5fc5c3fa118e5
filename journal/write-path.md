# The write path and compaction

## Problem

A commit has 75 ms, of which the store takes 65. Two hundred writers share one table, and some share
keys. Every commit leaves a fragment of a few rows, 345 million a day.

## Conflict check

| Option | Result |
|---|---|
| A hash index from key to its last version, on the leader | Not built. A new leader would have to rebuild it, and a bulk load would put millions of keys into it for the length of the window |
| **Scan the deltas after the base version, behind a 256-bit signature of each** | Chosen. It has no state besides the history, so cache nodes run the same check before the upload. It was 0.3% of the service's CPU samples at 4,000 commits/s |

The scan grows with the age of the base version, and that made `hot-table-writers.toml` collapse at
5,000 commits/s: a delay aged the base versions, which slowed the checks, until they took 3 cores on the
primary and the leader and the run never finished its audit. Every 64th delta now carries a 1 KiB Bloom
filter of its block, which the scan skips. With that, and with 4 worker threads instead of 2, the same
run passed at a commit p99 of 204 ms, and the check was no longer among the top symbols.

That filter only moved the limit. After a burst of 15,000 commits/s, queued writes had base versions
tens of thousands of versions old. Each false positive of a block scans 64 signatures, and each of their
false positives decodes a delta, so the cost was still linear in the age. The scan and the decoding were
the top symbols on the primary (about 55 µs a commit) and on the leader (about 100 µs), and grew with the backlog.

| Option | Result |
|---|---|
| A second Bloom filter for every 4,096 deltas | Not built: it must decode them all at once on the feed's thread, or be copied with every clone of the history |
| **A sorted array of 26 hash bits and a 6-bit position, for 64 deltas and again for 64 blocks** | Chosen. The upper level is built from the lower with no decoding. It takes 8 bytes for each key or row. In a backlog the check then took 19 µs a commit on the primary and 9 on the catalog nodes |

## Rejections

The first plan made every rejection by the leader final. That breaks a write without a base
version: after a conflict with another node's commit it must be resolved again under the same
transaction id. A stale intent is rejected again by the same winner, so the leader records nothing.
The cache node records a rejection just before a client sees it. This also covers `DuplicateKey`,
which could stop being true before a delayed copy arrives.

One bug came from this rule: an interrupted request body counted as invalid input, so its
transaction was rejected for good and the retry could never land. It is now `Unavailable`.

## Fairness

Options, by reasoning and not by trial:

| Option | Why not, or why |
|---|---|
| Reject all losers, and let them race | The writer with the shortest round trip always wins |
| Reject one loser at a time, and hold the key for its retry | Losers that never retry delay the rest by one timeout each |
| **Reject all at once, and keep each one's position for 100 ms** | The reservations expire together. One order over all writes means no deadlock between writes of several keys |

The gain of the arbiter by itself was not measured. [contended-keys.md](contended-keys.md) has its second form.

## Compaction

- **Pages follow the fragment.** The design suggested keeping the pages of small commits and
  changing only the mapping. That leaves one cache entry for each commit for ever, which the disk
  index cannot afford. Each replica copies its cached rows into the new fragment's extents instead.
- **Growth factor 8.** On `hubline.toml` the store receives 4.3 bytes for each byte of rows. About
  half of that is the two copies of each small file in shared objects.
- **One age limit for shared files was a mistake.** With 60 s for every table, all 2,400 tables were
  compacted in one wave, 60 s after their writes began. At 120,000 fetches/s the p99 of that period
  was 80 to 95 ms, against 14 to 22 ms before it; a returning cache node fell into the same period.
  The limit now lies between 30 and 120 s, by a hash of the table id.
- **Spilled lineage stopped compaction.** The planner skipped fragments with Lance metadata of their
  own. Once outputs stored long lineage in their file, they were never merged again. A review found
  it, not a test.
