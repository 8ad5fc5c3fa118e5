# A running attempt uploads a purged row, and a rename hides a rejected create

**Open.** A model that tested the purge found three leaks. 2dfe3a81 has them too. No fix was tried, for lack of time, and each case is an expected failure.

| Case | How it shows | Cause, by reading | Fix to try |
|---|---|---|---|
| `stalled_create_uploads_purged_row` | A create's upload stalls for 6 s and its repeat lands. After a delete and a purge, the first attempt writes the row | `write/create.rs` registers no uploading task for the staged table, and checks its outcome only at its start | Check the outcome before each upload |
| `slow_attempt_uploads_purged_row` | The same for an insert that outlasts the purge's wait of 60 s | `skip_decided_input` runs only at the start | The same |
| `purge_after_rename_skips_failed_create` | The file of a rejected create stays after a rename and a purge | `drop_staged_tables` matches only the current name | Keep a table's former names |

That model also saw that the repeat of a refused `delete` writes its predicate to the catalog's log again after a purge. It has no case.
