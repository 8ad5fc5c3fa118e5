# Independent test of the archive's deltas, closed tables, key shards and version gaps

A model that wrote none of the code made these checks, on commit 553c9389 as separate processes. No run lost confirmed data or gave a wrong answer.
Each run took under three minutes, with a store latency of at most 5 ms. The checkers were not tried on a build with a known bug.

## Runs

| Subject | Load and faults | Checked |
|---|---|---|
| Metadata deltas, with `max_idle_table_count=0` | Four seeds of random creates, overwrites, renames, swaps of names, drops, undrops, tags, keys, namespaces, retentions of 1 s, leases, deregistrations and registrations. Cleanup ran every 0.5 s. 20 leader changes, 12 restores and 7 forced admissions | 4,489 comparisons with a model, before and after each recovery, natively and with pylance |
| Format 5 | The `37f4610` fixture, once upgraded and once restored without its catalog. Then two rounds of nine changes, with an archive after each, and a restore | Names, keys, tags and over 40 versions after each restore |
| Settled tables | 17,000 tables, which is two turns of the archiver, with a retention of 1 s. 300 were edited under a tag or a lease. A restart of all cache nodes, then a restore | Every head and tag, and the leased versions before the restore |
| Version gaps | 86 restores that could lose commits, beside declarations, drops, registrations and 22 leader changes | No directory repeated a version above 1 in 682 Lance commits. Version 1 recurred three times, as designed |
| Deregistration of idle tables | 227 cycles of deregistration, a direct append and registration, or of drop and undrop, beside native and Lance appends | Every acknowledged row was in the directory and in the catalog, once |
| Histories in parts | 467 upserts of 600 kB of keys each. 15 failovers while a cache node was paused or starting | 4,490 latest and pinned reads. All 425 deletes on a stale base version conflicted |
| Key shards | Four tables grew to 1.6 million rows on four nodes: scattered, ascending, unsigned and UUID keys, one without stable row ids. 198 Lance updates of a key, 63 Lance restores, Lance compactions and column renames. 11 losses of one to three nodes, most with their disks | 5,003 native and REST `get`s at the latest and at old versions, refusals of duplicates, and a full scan |
| Sliced runs of one large fragment | Two registered files of 2.3 million rows, with the same edits, node losses and a restore of the catalog | 1,496 `get`s and a full scan |
| Races on key shards | Read-modify-write counters, and native and Lance appends of the same key, from before the first partition. Faults were drawn from kills, pauses, drains and restarts of the voter | No lost update in 12,647 increments, and no duplicate key |

`pennon_forwarded_key_lookups_total` confirmed that the keys were partitioned. The other runs did not measure that tables closed, or that a history had several parts.

Some requests were refused. A node of 192 MiB takes no registration of 2.3 million keys, and not every large Lance append or compaction. pylance reports
the latter as a commit whose result is unknown. And a REST `take` by key failed four times with `Unavailable`, because no holder of a slice answered.

## Leads

- With key shards, `resolve_rows` returns addresses of a later version than `resolved_version`. `follow_relocations` then applies a renumbering between the two a second time, if the row has moved again.
  It checks the row id afterwards, so this should only fail as `Expired`. No run had a renumbering beside a key lookup.
- Not run: a held conditional DELETE, or a crash between its intent and its answer. By the code, such an intent blocks the table's deregistration and purge for 75 minutes.
- Not run: a table that is a million versions ahead of a failing archive, and an archive upload that fails.
- Refills ran only beside the key-shard faults. No run aimed a source's death at a split, or checked the copied pages apart from the answers.
- Not run: a rewrite of the key column in place, or a change of the primary key, on a table with key shards.
