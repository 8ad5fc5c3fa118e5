# Undrop returned the wrong table, was seen late, or lost a lease

Found by a model testing the clients.

| Case | Cause | Fix |
|---|---|---|
| `undrop_returns_earlier_table` | Two drops in one tick were ordered by table id | A drop records the metadata version |
| `undrop_after_restore_returns_earlier_table` | Drops were ordered by time first, and the earlier cluster was ahead | They are ordered by that version, which grows across a restore |
| `undropped_table_not_found` | A lagging feed closed a request's table handle with a drop that had been undone before the request began | Such an error counts only if the table is absent after a read barrier. Otherwise it is `Unavailable`, which clients repeat |
| `lease_lost_after_undrop` | The client stopped renewing at the first `TableNotFound` | It goes on, and an undrop extends leases by the time since the drop |

Closing every handle with `Unavailable` was rejected: a REST read must follow its name through an overwrite.

Once the last drop of a name had expired, an undrop silently returned an earlier table
(`undrop_after_expiry_returns_older_table`). A plain refusal was built and taken out again: it made that table
unrecoverable within its own retention. Now the refusal gives the table's id, and an undrop accepts an id
(`test_earlier_table_is_undropped_only_by_id_once_the_last_one_is_deleted`). A purge marks the earlier drops of its name.
A drop with retention 0 marks none: it is the documented purge, and `test_dropped_table_is_kept_for_its_retention`
expects the earlier table after it.

**Cost.** Two fields and a command in catalog format 4, and one read barrier for a request that a drop interrupts.
