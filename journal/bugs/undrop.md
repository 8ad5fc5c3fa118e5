# Undrop returned the wrong table, was seen late, or lost a lease

Found by a model testing the clients.

| Case | Cause | Fix |
|---|---|---|
| `undrop_returns_earlier_table` | Two drops in one tick were ordered by table id | A drop records the metadata version |
| `undropped_table_not_found` | A lagging feed closed a request's table handle with a drop that had been undone before the request began | Such an error counts only if the table is absent after a read barrier. Otherwise it is `Unavailable`, which clients repeat |
| `lease_lost_after_undrop` | The client stopped renewing at the first `TableNotFound` | It goes on, and an undrop extends leases by the time since the drop |

Closing every handle with `Unavailable` was rejected: a REST read must follow its name through an overwrite.

`undrop_after_expiry_returns_older_table` expects a refusal once the last drop of a name has expired. That was built
and taken out again: it makes a table unrecoverable within its own retention, which
`test_dropped_table_is_kept_for_its_retention` forbids. The manual now says which table returns.

**Cost.** A field in catalog format 4, and one read barrier for a request that a drop interrupts.
