# Writes stalled beside and after a bulk load

Found by a model testing [the bound on a voter's memory](catalog-memory-follows-keys.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After 150 MB of keys, 32 writes of an earlier snapshot took 32 s | Each read and scanned the archived segments | The leader keeps sorted hashes for each archived delta, and all checks share one read. The 32 writes take 2.6 s | `old_base_writes_reread_archive` |
| After 52 million integer keys, four such writes read 563 MB again | The hashes had 256 MiB, half of a table's conflict window | 512 MiB | `old_base_writes_reread_large_load` |
| Writes of 100 and 1,000 other keys waited 20 s behind a throttled commit of a million | The cache node locks keys by 32-bit hashes, which collided | 48 bits | `disjoint_write_does_not_wait_for_a_million_keys` |

**Failed attempt.** A filter for each segment. A segment also holds commits before the base version, and a write that
does conflict still read it.

**Cost.** Up to 512 MiB on the leader, until the segments leave the conflict window. Beyond that, which takes loads of several tables, checks read segments
again. A collision of 64-bit hashes causes a needless `Conflict`. A commit reserves 2 more bytes for each key.

## Leads refuted by reading

- A renumbering among the truncated commits cannot make a write hit another row. With stable row ids, `advance_to` applies
  its moves, and `follow_relocations` accepts an address only if it holds the row's id. Without them it conflicts with every write.
- A leader that cannot read the store cannot miss a conflict. The base version advances only over segments that were
  compared, and a failed read is `Unavailable`.
