# Undrop returned the wrong table, was seen late, or lost a lease

Found by a model testing the clients.

| Case | Cause | Fix |
|---|---|---|
| `undrop_returns_earlier_table` | Two drops in one tick were ordered by table id | A drop records the metadata version |
| `undrop_after_expiry_returns_older_table` | Expired drops were filtered out before the last was selected | The last drop decides. Its purge marks the earlier ones |
| `undropped_table_not_found` | A lagging feed closed a request's table handle with a drop that had been undone before the request began | Such an error counts only if the table is absent after a read barrier. Otherwise it is `Unavailable`, which clients repeat |
| `lease_lost_after_undrop` | The client stopped renewing at the first `TableNotFound` | It goes on, and an undrop extends leases by the time since the drop |

Closing every handle with `Unavailable` was rejected: a REST read must follow its name through an overwrite.

**Cost.** Two fields in catalog format 4, and one read barrier for a request that a drop interrupts. An earlier table
cannot be undropped once a later drop of its name has expired.
