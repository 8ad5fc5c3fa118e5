# A command that waited was applied after its checks no longer held

Found by models testing the operator's tools and the REST API.

| Case | Cause | Fix |
|---|---|---|
| `revoked_key_creates_key_in_store_outage` | Only the cache node checked the key, and the command then waited for the ownership lease | The catalog checks that the key exists when it applies the command |
| `abandoned_tag_update_wins_after_store_outage` | Commands that waited for the lease or the archive resumed in any order | Those for one tag, one table's name and retention, or one namespace run in the order of their arrival |
| `deregistration_removes_renamed_table` | The freeze did not cover a rename | It does |

**Cost.** Commands for one tag take one round of the log each.
