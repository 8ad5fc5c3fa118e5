# Small edits of hot keys

## Problem

An update copies the omitted columns from the stored row, and held its keys from that read until its commit.
A key therefore took one update for each upload and catalog request, about 12 a second. An agent that sets
`accessed_at` on its hits has the same few keys in most of its updates.

2,000 commits a second from 200 writers leave 100 ms for a commit, of which the store takes 65. So no step
that takes more than 0.5 ms may be serial: not the upload, not the catalog request, and not a wake-up of
another commit thread, which polls every 2 ms.

## Options

Only the last of each group was built. The others were rejected on paper.

| Staging | Why not, or why |
|---|---|
| A data file with only the given columns | Every read of the row would assemble it from a growing list of files |
| Combine the waiting updates into one commit | Each write must keep its own version, outcome and conflict window |
| Each edit awaits its predecessor's merged row | A chain of wake-ups across polled threads, about 1 ms each |
| **Read the stored rows first, then merge under one lock for each table** | The serial step is a decode, an interleave and an encode of a few rows |

| Order of the commits | Why not, or why |
|---|---|
| Submit after the predecessor's outcome | One commit for each catalog request |
| One request in flight for each table, with all ready commits | Adds half a request to each commit |
| The leader holds a commit until its predecessor arrives | More state and a timeout in the sequencer |
| **Submit as soon as every predecessor has been submitted, from one thread** | The connection and the sequencer keep that order. A commit that overtakes is rejected, and staged again |

## Safety

It rests on the leader alone. For the keys that a write has read from a predecessor, the last commit that wrote
one must have that transaction id **and that first file**. The id alone is not enough: a repeat of an
increment that has landed is staged on top of its own first attempt, and gets the first outcome. Its successors
would then count it twice. The leader takes the replaced rows from the predecessor's delta, since the node cannot know their addresses.

An update of an absent key counts as a write of it. So it is a predecessor too, with no row. Otherwise 200 updates of a
deleted hot key would reject each other.

## Progress

- A failure withdraws all transitive successors at once, under the queue's lock. If each found out by itself, those
  that are staged again could build on others that are yet to fail, without end.
- Queued edits share the arbiter's lock, so that a delete or a write with a base version still gets its turn. After 8 attempts an
  edit takes the lock for itself.
- A whole-row upsert holds its keys only for its commit, but would first wait for every upload ahead of it. It joins the queue if
  one of its keys is there, and otherwise takes the old path, which reads nothing.
- A node that stands in for the primary would lose to the primary's queue for ever, so it forwards the write again.
- An overflow may be caused by a staged value that never lands. The edit then takes the exclusive lock, and decides on committed rows.

## Results

[docs/performance.md](../docs/performance.md#edits) has the runs. With the same program, `1e19ebe2` landed 199 commits a second with one key in each
and 25 with ten, both at a p99 over 10 s, in one run each on a busy machine. The store's latency bounds those, not the CPU.

| Mean time of a commit (ms) | Before its upload | Upload | Catalog, and the wait for predecessors |
|---|---|---|---|
| One key | 3 | 67 | 12 |
| One counter | 4 | 68 | 15 |
| Ten keys, 30 KB | 9 | 92 | 27 |

With ten keys, 200 writers **miss** 2,000 commits a second. No edit was staged again, and the commit threads took about 250 µs a commit. The upload
is what grows. A shared object of 512 KiB or more gets no second copy, which is the likely cause; that was not tested.
Whole-row upserts of hot keys, with no update among them, still take one commit for each catalog request.
