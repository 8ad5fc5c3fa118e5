# Concurrent upserts of many narrow rows exceeded a small node's memory

**Found by:** a model testing large writes.

**Symptom:** Ten clients that upsert 80,000 rows of two integers took a node of 256 MiB to 552 to 563 MiB (493 at 16d2364), and one of 512 MiB to 757.
Thirty took a node of 1 GiB to 1,158 MiB.

**Cause:** Each upsert left a delta of 2 MB and undo entries of 7 MB. The entries were measured, and both were truncated, only once a second,
so histories reached 124 MiB against a share of 43. Each write's key lookup also took up to 1/32 of the budget, twice the write's reservation.

**Fix:** Undo entries are counted before they are allocated. If the histories have no room, a bulk commit is applied without them, and its table's
past versions leave memory at once. A bulk write looks up an eighth of its keys at a time.

| `memory_bytes`, clients | Peak RSS in MiB, at a load average of about 150 on 32 cores |
|---|---|
| 256 MiB, 10 | 436 and 439 before; 241, 243 and 245 after |
| The same on two nodes, with readers | 468 before, 252 after |
| 512 MiB, 10 | 417 after |
| 1 GiB, 30 | 767 after |

At a load average of 45, the three sizes peaked at 242, 465 and 964 MiB. The smallest made 474 upserts in 20 s, against 301 and 511 MiB before, in one run each.

**What failed:** Running the truncation whenever the tables had grown by 1/32 left a peak of 398 MiB. Its one thread took 0.2 to 1 s to free what eight had allocated.

**Tests:** The case `narrow_upserts_exceed_node`. The model test of `pennon-index` also runs with deltas that record no undo entries.

**Cost:** Under such a load, pins are read through the catalog sooner: their p99 was 1.9 s against 1.0 s, in one run each. A bulk write to paged keys
makes up to eight times the passes over the key directories, which is not measured alone.

**Still open:** A model testing the fix added three readers of recent versions to three bulk writers. A node of 256 MiB peaked at 298 to 386 MiB in four runs, against 365
before the fix and 242 with readers of the latest version (`pinned_reads_beside_bulk_writes_exceed_node`). The cause is not isolated, and there was no time to try a fix.
`build_index` replays deltas without counting their undo entries first, which may be it.
