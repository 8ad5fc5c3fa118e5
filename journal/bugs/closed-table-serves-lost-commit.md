# A cache node served commits that the catalog had lost

**Found by:** a model testing rollbacks of the voters' disks.

**Symptom:** All voters restart from older copies of their disks, which still reach the archive. A running cache node returns the lost versions as `latest`.

**Cause:** A node looked for lost commits only after a forced admission. The leader accepted a subscription from a version above its head.

**Fix:** A node remembers the newest commit that it has seen, of any table, and sends it with the first subscription change of each session. A log that has it has all
earlier ones. If the leader lacks its table or version, or has another transaction there, it answers `Conflict`. The node then exits, as after a forced
admission, because its indexes and packed histories may hold any lost version.

| Rejected, on paper | Why |
|---|---|
| A check of each subscribed version | A packed history answers pinned fetches with no subscription |
| The queries of a forced admission in each session | One for each open table at every failover, and some read the archive |
| A log index | Ticks soon pass it, and the rolled-back cluster can reuse its term |
| The leader stops until a forced admission | One node's claim would stop the cluster, and other nodes may have committed before it connects |

**Open:** The catalog goes on, and reuses the version numbers. Nothing is detected if no running node saw a lost commit, or if the table of its newest one is
removed or that version has left the leader's memory before the node reconnects. The same holds for a sole voter that loses synced data. It could take
an incarnation after every crash, but each crash would then replace all table ids, end all handles and empty the caches.

**Open, metadata:** A model found that a running node keeps lost renames (`rolled_back_catalog_keeps_lost_rename`, an expected failure), so two nodes return different tables for one name.
The check covers only table commits. Once the rolled-back catalog has passed the node's `known_metadata_version`, `open_session` sends only the later changes. By reading, the same holds for drops,
tags and API keys. 2dfe3a81 has it too. No fix was tried. One would send the full metadata in a node's first session with each leader process.

**Tests:** The case `closed_table_serves_lost_commit`, and a unit test in `feed.rs`.

**Cost:** One lookup for each session, and one uncontended lock for each delta on a cache node. A leader of the previous release skips the field.
