# Independent checks after the fixes to 16d2364

Three checkers that share no code with the project record requests for 240 s under faults. They ran on a busy 32-core machine.

| Commit | Checker | Seeds | Result |
|---|---|---|---|
| 962cecb | Promises | 301, 302 | No violation |
| | Edits | 301, 302 | **20 and 5 missed conflicts**, from [a relaxed rule](bugs/snapshot-write-beside-schema-change.md) that is now reverted |
| | History | 301, 302 | **2 and 5** of the same kind. In 301, two reads of an export straight from the store also failed on its injected errors |
| c70eb7d | Promises | 311 to 313 | No violation in 82,820 writes and 239,301 reads |
| | Edits | 311 to 313 | No violation in 63,371 writes and 112,926 reads |
| | History | 311 to 313 | No violation in 71,417 writes and 126,517 reads |
| 938673f | Promises | 321 to 323 | No violation in 100,986 writes and 301,310 reads |
| | Edits | 321 to 323 | No violation in 77,865 writes and 130,987 reads |
| | History | 321 to 323 | No violation in 84,820 writes and 149,813 reads. One restart of all nodes took 66 s, [probably for its readiness](bugs/new-tables-delay-readiness.md) |

| Commit | Other checks | Result |
|---|---|---|
| afeb469 | The simulation: 10,000 seeds of `random`, 500 of each `lifecycle` scenario, 100 of each other | Pass |
| 962cecb | 71 programs of faults that were fixed before 16d2364, and the 21-minute one of a reused file name | Pass |
| 0483164 | 193 programs of the bugs of 16d2364, unchanged | 187 pass. `dollar_name_drops_other_table`, `add_null_column_beside_writers`, `failed_create` and `lancedb_upsert_on_keyed_table` are known issues. The fixes make the set-ups of `direct_restore_is_not_reported_as_fork` and `unknown_entry_version_aborts_voter` invalid, and their replacements pass |
| 0483164 | Five timed programs of the cache's promises, the demo, and the README's example from an installed wheel | Pass |
| 938673f | 10,000 seeds of `random`, and the demo | Pass |
| 938673f | The 71 programs of earlier faults | 70 pass. `key_index_thrash` showed [a regression](bugs/lock-hashes-refuse-bulk-write.md) |

The set-up of the case `shard_miss_refuses_hits` failed once, when the planner had not given its node one of two shards. It now
waits for that placement, or starts another cluster, before it measures anything. Its check is unchanged.
