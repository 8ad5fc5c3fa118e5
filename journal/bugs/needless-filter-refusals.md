# Five valid calls were refused

**Found.** Models that tested the promises of the manual found them.

| Case | Cause | Fix |
|---|---|---|
| `writes/filtered_delete_refuses_compressed_text` | A block of filter columns is sized by its file, and exceeded an entry of the search cache once decoded | Such a block is evaluated chunk by chunk, and is not cached |
| `writes/filtered_delete_loses_base_version` | The delete read its base version as a fetch does, which needs a retained version | It takes the state from the conflict window, and loads uncached rows from their files |
| `operations/search_threads_flag_is_refused` | Only `rpc_threads` was parsed as an optional number | Every key that ends in `_threads` is |
| `lance/remote_filter_typo_denies_table` | LanceDB's `db://` client takes every 404 for a missing table | On its paths, a missing column, version or route has status 400. A missing version of `describe/` keeps 404, for `checkout` [`remote_checkout_loses_its_error`] |
| `lance/remote_search_fails_on_map_column` | That client cannot parse a map type | Its schema has a list of entries |

**Tests.** Those cases.

**Cost.** Every filter on an oversized block reads it again. If cleanup has deleted a file of an expired base version and its rows are not cached, the delete gets `Expired`.
