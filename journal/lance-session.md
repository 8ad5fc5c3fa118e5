# One Lance session for a connection

**Problem.** Each `to_lance()` made a session, a namespace client and an S3 client. That cost 22.7 ms of CPU, mostly for
reading CA certificates, and each search loaded its index partitions again: 19 MB a turn on 300,000 rows.

Plain sharing has known faults ([handles](bugs/lance-handle-outlives-its-table.md), [deletions](bugs/deletion-file-ids.md),
[file names](bugs/reused-lance-file-name.md)): Lance caches by location, and reuses an S3 client by URL and table name.

| Option | Result |
|---|---|
| One session, and nothing else | Concurrent writers share a gateway handle, and so the commit lock. A reused name gets the old table's handle |
| A session for each table | The caches have no common bound |
| The history in the RPC's table description | Released clients refuse a reply with more bytes |
| The node's URL and the table's name as part of the history | Built first, in case a cached index kept its S3 client. A test on a loaded machine lost its cache once, probably to another URL. pylance 15 reads cached vector, full-text, BTREE and bitmap indexes through the current client, so it was removed |
| **One session, replaced when a location's `pennon_history_id` changes, and a pool of handles** | 1.5 ms of CPU. A search of an unchanged index reads no bytes: 7 ms for pin, open, search and fetch on 200,000 rows |

The history id is a storage option with the table id, the recovery epoch and the name epoch. A pooled handle serves one live
dataset at a time. Its namespace URL ends in `/<random>/..`, which gives it its own key in Lance's registry of S3 clients.

**Cost.** The first dataset of each table still builds its clients. One table's new history empties the connection's caches.
