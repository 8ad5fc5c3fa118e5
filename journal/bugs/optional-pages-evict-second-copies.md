# Optional pages evicted second copies

**Found.** A model testing the system found it. After a Lance scan of each table, a burst of upserts, or a staggered restart, the loss of a zone read
the store for tables that `pennon status` called cached. A drained node kept 61 of its 220 MiB as live.

**Cause.** Byte pages, replaced rows and the rows of other nodes had classes above second copies. They stayed live although nothing read them, which
also kept repairs off.

**Fix.** They have optional queues, which are evicted first and are not live: see [eviction.md](../eviction.md#placed-rows-outrank-optional-pages).

**Tests.** `lance_scan_empties_second_copies.py`, `upserts_empty_listed_second_copies.py`, `staggered_restart_evicts_second_copies.py` and
`drained_node_keeps_live_pages.py` in `cases`, and `eviction.rs` of `pennon-cache`.

**Cost.** On a node that second copies fill, a byte page of a data file must be read repeatedly before it displaces one, and the first pinned read of
a replaced row may miss. The disk format is unchanged. Fills name the new classes only from cluster version 7 on.
