# The cache node's layers, and one memory budget

## The problem

`Node` had 56 methods in 13 files, and 12 of 27 modules formed one import cycle. Memory had five
private semaphores whose shares added up to 17/16 of `memory_bytes`, each counting wire or file bytes.
A loop measured the resident set ten times a second and shrank the cache afterwards. A leak therefore
first passed the budget and then emptied the cache.

## Layers

Each subsystem became a type with its own handles. Two cycles needed a decision.

| Cycle | Options | Choice |
|---|---|---|
| The registry warms a commit's pages, which is a job above it | A channel of commit events; a callback | A callback, given at construction. A channel would add a thread hop to each commit, and the warming needs only `pages` and `cluster` |
| The catalog client calls the registry, which holds the client | `Weak` in the feed's receiver; a slot that a guard empties | The slot. `Node` holds the guard, so no service holds a `Weak` |

The move itself changed no answer: the node's tests passed unchanged, apart from the paths of methods.

## The budget

| Option | Why not, or why |
|---|---|
| One semaphore for everything | A write holds memory while it fetches rows, and a fetch while it loads extents. One queue deadlocks, and a bulk load's waiter blocks every small commit behind it |
| Fixed partitions, taken from the cache at start | Safe, but the cache would lose 29/32 of the budget to bursts that rarely happen |
| Pools with maxima, which borrow from the cache when used | Chosen. A holder waits only for a later class, and the cache has the memory meanwhile |

tokio's semaphore was not usable for a pool. It hands permits to the first waiter, so a streamed
write that must grow by a few bytes fails whenever anything is queued. A pool now lets one holder
grow ahead of the queue, and refuses a second at once, since two could wait for each other.

Loads that are delegated to the primary have their own pool. With one pool, two nodes can each fill
it with requests to the other, and both wait for the timeout.

## Extents of compressible rows

A layout must follow from a fragment's metadata, which has only compressed sizes. One get of a 1 MB
row of zeros decoded its whole extent, 1 GB.

| Option | Why not, or why |
|---|---|
| Store the decoded size with each file | Exact for Pennon's files, unknown for those of Lance clients, which are the reported case |
| One extent for each row once an extent is too large | Text that compresses 5 times would cost a store read for each row |
| A marker, and 16 smaller extents, recursively | Chosen. The marker is an extent with no record, so peers, warming and the disk tier carry it unchanged |

The reported case now peaks at 101 MiB. The cost is that split rows miss the inline path of a fetch.

## Unread replies

A reply that refers to the cache keeps its segments from reuse, and a reply in the thread's buffer
keeps all 768 KiB of it. One connection could also pipeline 16,384 `latest` fetches, which one barrier
released into its queue at once. Now a reply over one frame is a copy that holds its reservation, the
queue of smaller ones is reserved once the socket blocks, and it is copied after 250 ms. The path of a
reply that is sent at once has no shared counter.

## What it cost

`hubline.toml` with 1.5 million rows, 120,000 fetches/s and no event, on an idle 32-core machine.
Commits `1a9bdf7` and `e35a522` ran alternately. The figures are fetches a CPU-second.

| | Before | After |
|---|---|---|
| No writes | 20,526, 20,057, 19,734 | 18,549, 20,503, 21,027 |
| 2,400 commits/s | 12,373, 11,810, 11,897 | 12,181, 11,363, 12,567 |

The medians are 2% higher, which is within the spread.

## Faults that the workloads then showed

- `miss-storm.toml` took the leader to 3.6 GB. After a restart, each waiting fetch asked it for the
  table's history. One request is now shared.
- A commit of 4 million keys delayed another table's by 0.9 to 1.1 s, in the log and the change feed.
  Deleted rows are now encoded as runs: 0.6 to 0.7 s.
- A delete of 4 million row ids loaded whole rows for their keys, and on a 512 MiB node took 5 to over
  61 s, by how many were still cached. It now reads the key column: 12 s.
- A 2 MiB chunk counted as large on a 192 MiB node, where its own write had filled the large pool, so
  the upload never ended. Only a check with real small nodes found it.

## The catalog's modules

Most of the catalog's top-level modules were in one import cycle, because `Context` held a type from a file that also had the job which uses `Context`.
Each such file is now split into the type and the job, and `ArchivedConflicts` holds its own three handles. `tests/test_layers.py` reads the `crate::` paths of the
catalog and the server, and refuses a cycle between top-level modules. It does not check the files within a module, or a path that starts with `super::`.
