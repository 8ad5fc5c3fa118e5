# Checks of reads, keys and placement

Real processes of 0dbbc4ea and 8eb5fdbd, on a machine with a load of about 100. Each check has its own model of the rows. No run lost a commit
or gave a wrong answer within the guarantees.

| Check | Runs |
|---|---|
| [Key sequences](key-sequences.md) of 8,191 to 20,000 rows, also reversed, rotated, or with one gap or swap. Keys at both limits of int16, uint16 and int64, at the upper limit of int32 and uint64, across 0, 2^31 and 2^63, and dates and timestamps. Native writes and base versions mix with Lance updates of keys, `update_columns`, merges, compactions, overwrites and restores. The head and a pin are read after each step | 4 runs, over 5,000 random steps, 18 kills of a cache node or the leader |
| A Lance commit moves keys outside the node's known key ranges, or changes the primary key. Then `get`, an old pin, a duplicate append and an upsert | 15 kinds of change on 200 and 20,000 rows. Four more were refused: three commits of existing files as new fragments, and a change of the key's field metadata |
| Seven concurrent appends of up to 300,000 keys through four nodes, whose ranges share one key, with feed lag, a primary without peers or an isolated leader | 52 tables: 216 landed, 148 got `DuplicateKey`, each with a live key |
| Scattered upserts and deletes with [range merges](range-merges.md). A pylance scan compares values, row ids and both version columns of every row | 400,000 rows through Lance deletes, updates, casts, compaction and restore, a restart and `pennon restore`. 1,600,000 rows in shards through the last two |
| Sharded tables with both sequences and listed keys, while nodes are killed, wiped and paused for longer than `replication_delay_s`. One has rows of 0 to 300,000 bytes, and reads of neighboring and repeated rows | 4 runs, 22 faults, 65,800 reads |
| `latest` on nodes of 160 MiB with a disk tier, by `get`, `take` and HTTP, with delayed links, feed lag, and paused, isolated and killed nodes. Also a read right after a create, overwrite, new column, revocation, rename and drop | 41 faults: 179,000 `latest` reads, 29,200 pinned, 18,500 commits, 347 cycles of names |
| The same with lost nodes that return with their disk, an old one or none, `drain` and `remove-cache-node` of a lost node, kills during a refill, and kills of all nodes | 43 faults: 353,000 `latest` reads, 53,400 pinned, 28,100 commits |
| Two kills during a refill by six writer threads, then a restart of all nodes, and a comparison of all 480 MB | 9 rounds |
| 60 closed tables through changes of columns, Lance restores, undrops, and a forced admission that loses commits which only packed histories hold | 2 runs, with and without `--trust-disks`: 4,100 reads, 2,500 fetches from packed histories |
| Search against brute force in 128 to 256 dimensions: three metrics, sparse, offset, tiny and repeated vectors, and rows of up to 30 times the trained range | 9 tables. All 16 partitions were exact. With 15, and so with sign codes, 15 of 10,800 neighbors were missed, and never the nearest |

The `latest` checker has no window: a read must include every commit that was acknowledged or read before it began. With session
consistency as a control, it reported 4 stale reads within three periods of feed lag.

## Results that were no violation

- **A rollback of all voters' disks, with no archive in between,** is outside the guarantees. Running cache nodes then served the lost commits of
  closed tables as `latest` and refused no read, while writes based on them failed. The likely cause is that `resume_subscription` starts from a packed
  history, and the leader accepts a known version above its head. It could refuse that, which would make this rollback visible.
- **After `--trust-disks` on a rolled-back disk,** the first checker reported that lost versions were served. The numbers are used again there, as
  documented. With a comparison of the rows, none had lost values.
- **Up to 67 checksum mismatches on a node,** in runs with SIGKILL, and none in a run without faults. They were misses. A region's table is saved once a second, so it
  probably names pages that were reused. They count in `pennon_cache_disk_errors_total`, so the alert `PennonDiskErrors` can fire after a crash on a healthy disk.
- **Nodes of 256 MiB** failed three Lance commits and several exports of the sharded table, whose manifest had 21 MB. The exports named their memory limit. Unmerged upserts
  cause that size: 35 upserts of 10,000 scattered rows gave 12.3 MB at 1e19ebe2 too. After 210 and their merges, it had 3.7 MB there and 1.0 MB now.

## Leads

- The clients made about 2,000 fetches a second at most, so no RPC thread polled. No metric shows whether a fetch read during its barrier.
- A manifest with a copied sequence marker was only checked by reading: `translate_file` encodes each file's message again, which drops the field.
- The sharded runs counted `warming` failures after a restart and one `compaction` failure, whose causes were not found in the logs.
- Power loss of a cache node's disk, five voters, zones, and a paced catch-up that takes longer than a barrier's timeout.
