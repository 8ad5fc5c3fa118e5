# A second test of the testers' fixes, and a test of `purge`

A model that wrote none of the code ran separate processes for about two hours, on a 32-core VM at load averages of 50 to 260.
Other models fixed the finds, and the first then tested each fix. [The check under faults](checks-of-promises.md) found three of them.

## Finds

| Case or script | Failure | State |
|---|---|---|
| `ttl_outlives_lancedb_overwrite` | **Lost rows.** A time to live outlasted LanceDB's `create_table(mode="overwrite")`, and deleted the new rows. It also passed to another column that took its column's name | Fixed, and tested with 13 casts, two overwrites, a drop and a rename |
| `old_lance_overwrite_confuses_its_session` | **Wrong row ids.** Lance 10 starts the fragment ids again in an overwrite, and its session returned the ids of the replaced rows | Fixed, and tested with 40 histories |
| `old_lance_compaction_breaks_newer_btree` | **Missing rows, in Lance 15 too.** A compaction by Lance 10 to 14 moved the coverage of an index of row addresses, also of one that the indexer had built | Fixed. It was gone from the 12 failing histories, and from about 110 others |
| `old_lance_rollback_loads_newer_index` | **Missing rows.** After its own `restore()`, a Lance 10 session used an index that it otherwise ignores | Fixed, and tested with 50 histories of many rollbacks, which found the next |
| `segment_after_rollback_misleads_old_lance` | **Stale matches in Lance 14 and older.** A full-text segment that the indexer had begun landed after a rollback. It covers only a removed fragment, so the version gets no reader flag, but its entries have the ids of live rows | Fixed: a rollback refuses the commits of the builds that it overtakes. The case failed in 5 of 10 runs, and then passed 12 of 12. Another 12 runs and 25 histories of rollbacks passed too, and the index caught up afterwards |
| A write after a purge | Every write through a new handle failed for good, because its lowest acceptable version had been given up | Fixed before `purge` was merged |
| A purge with pylance's full-text index | The rebuild failed on an option | The same |
| A purge after a deregistration and a registration | **Text remained**: a voter's snapshot kept a rejected key under the earlier table id | The same |
| A forced admission from a voter that missed a purge | **Text remained** in every Raft log | The same |
| A purge of a small table that was created through its URI | It was refused, since the table had no stable row ids yet | The same |
| A purge after a cache node's SIGKILL | **Text remained** on its disk, also after a second purge. A saved region table was out of date, so another table's extent claimed the pages. Three kills under a simple load did not show it; the check under faults did in two of two runs | Fixed |
| Two purges of one table | One failed with `Internal`, because their exports raced | Fixed |
| `abandoned_purge_expires_later_versions` | **Lost versions.** A call had moved to another node and returned. The first node then finished its own run, and gave up the versions after the call | Fixed |
| A purge after a restart with `disk_bytes` 0 | **Text remained** in the old cache file | Fixed |
| `purge_deletes_file_of_working_directory` | **A deleted file.** That fix removed `pages` in the working directory of a node with no `data_dir` | Fixed |
| A node that is paused with an upload of a row | **Text remains.** The purge lists the node as down, and the upload lands after it | Open by design: [the manual](../docs/purge.md) says to repeat such a purge, and the repeat erased the text |

The case of the paused node has no test in the repository. A node that resumes also serves a pinned, given-up version until it hears of the purge, which took under 0.5 s.

## What found nothing

| Subject | Extent |
|---|---|
| Expiry under wrong clocks | The leader and the primary jumped together, by 10 minutes and in 400 steps. Then restarts with those clocks first, a jump of all cache nodes, and four failovers. With a sole voter, the jump of both does expire rows early |
| A time to live that is set, raised or ended | Across two restores, a forced admission, a drop, a rename and a deregistration |
| Rolled-back disks behind an archive of a later format | Eight variants: a sole voter, disks from before the first table or archive, forced admissions with and without `--trust-disks`, and an earlier restore. None committed or wrote an archive object |
| A restarted cache node that cannot join | About 85 native, REST and command-line requests with two keys. None got a definite error or an answer about a table |
| Registered histories of Lance 0.38 and 10, with overwrites and rollbacks | 120 histories before and after the record of reused row ids, each followed by native and Lance edits. No row id named two rows |
| One handle of Lance 14 or 15 that creates a table, through its URI or the namespace, and edits it across the conversion | 50 histories of 22 steps |
| The registration of a lost table's export | Racing registrations, a restore, a deregistration and a second registration |
| The paced catch-up of a returning node | Two runs, one after subscriptions were renewed beside the lock: 30,000 commits, many of thousands of keys, and 22,000 reads on the node that was paused or cut off for up to 22 s. Some returns met a failover, a second cut or a peer's death |
| Closed tables | Two runs with one idle table a node: 42,000 reads on every node, beside rollbacks, schema changes, bulk commits and faults |
| `purge`, by a byte search of the bucket and all directories, and a scan with empty caches and after a restore | Restores before, during and after it; kills of the leader or all nodes; nodes that are down, paused or cut off; old disks; registered tables with other tables inside; dictionaries, nested and dropped columns; four index types; 500,000 rows in shards; native, bulk, pylance and prepared writers; racing tags, rollbacks, drops and deregistrations; repeats of earlier transactions; cleanup afterwards. No live row of any table was lost |

## Not tried

- Lance before 10 with indexes, Lance 11, and JSON or spatial indexes.
- A purge on MinIO, after a power loss, or of a table with shared objects of `37f4610`.
- A take of a reused row id on a table with several shards.
- The loss of an export's table after a million further commits, or after an earlier restore that was not exported. One step may then repeat a version.
- The overload of a disk, and connections that a real partition leaves silent. The proxies hold a link's bytes, and drop no packet.
