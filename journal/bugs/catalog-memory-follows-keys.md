# A voter's memory followed the keys of recent bulk commits

Found by a model testing the clients.

**How it showed.** Bulk commits of long keys to two tables took a voter past 1 GiB (`catalog_memory_follows_keys`).

**Cause.** Each table kept up to 512 MiB of keys for the conflict window, and nothing bounded the sum.

**Fix.** After each archive the leader truncates the histories that exceed a shared budget. A write whose base version
precedes the truncation is checked against the archive, so the conflict window is as long as before. Large commits
wait while 96 MiB of them are not archived, and start an archive early. The case now peaks at 578 MiB.

| Considered first | Why not |
|---|---|
| Truncating alone | A base version is promised for 120 s unless its own table gets 512 MiB |
| `Overloaded` for bulk commits beyond a budget that lasts the whole window | One that fits 1 GiB admits about 5 MB of keys a second in the whole cluster |
| Keeping hashes of the keys once a delta is archived | It still has no bound, and deleted rows would stay |

**Tests.** The case, and `base_version_outlasts_the_deltas_that_a_bulk_load_truncates`.

**Cost.** Bulk commits go no faster than the archive, at most 40 MB of keys a second and half that for the commits of the case, and stop after 96 MiB while the
leader cannot write it. A compaction that has read a truncated version fails and starts again. A record in format 4.
Commits under 16 KiB never wait, so they are bounded only while the archive keeps up. At first only those over 1 MiB
waited, and eight writers of 720 KB each outran the archive, to 1,779 MiB. They now peak at 588 MiB.
