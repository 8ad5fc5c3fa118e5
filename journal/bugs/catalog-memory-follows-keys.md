# A voter's memory follows the keys of recent bulk commits

Found by a model testing the clients. Not fixed.

**How it shows.** Bulk commits of long keys to two tables take a voter past 1 GiB (`catalog_memory_follows_keys`).

**Cause.** Each table keeps up to 512 MiB of keys for the conflict window, and nothing bounds the sum.

| Considered, none built | Why not |
|---|---|
| Truncating the histories under a shared budget | A base version is promised for 120 s unless its own table gets 512 MiB |
| `Overloaded` for bulk commits beyond a shared budget | One that fits 1 GiB admits about 5 MB of keys a second in the whole cluster, with waits beyond the write timeout |
| Keeping hashes of the keys once a delta is archived | The likely fix, but cache nodes that catch up need the keys, so the feed would have to read the archive |
