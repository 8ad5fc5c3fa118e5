# Lance requests that equal valid ones

Models found these in earlier tests. A model tried each again by reading the protocol and the code, and built no fix.

**A dropped or lost table's transaction lands on its namesake.** The case `dropped_table_transaction_lands_on_namesake` is an expected failure.
A transaction that names a file is refused. One that names none holds a read version, fragment or field ids and a random UUID, and arrives through a handle of the new table.

| Option | Why it fails |
|---|---|
| Compare the time of the transaction with that of the creation | Its UUID has no time, and Lance writes the transaction file at the commit |
| Start the namesake's fragment ids above the old table's | It covers no column drop, no lost table, and no client that keeps its own manifest |
| Start its versions above the old table's | Lance creates only version 1, which the old table had too. See [version gaps](../version-gaps.md) |

**`versions(limit=n, descending=True)` can have gaps** past the newest 256, while another thread commits through the same handle. The listing of a commit is the same request
with the same credentials, and [is truncated](../../docs/engines.md#contention) so that the commit can land. A caller that reads all pages gets the omitted versions at the end, but one with a limit stops
before them. Without the truncation, such commits starve beside native writers. No test shows it: the listing must start between the other thread's upload and its own listing.

**A delete of a reused row id** hits another row after the user removes `pennon.reused_row_id_end`. The id is then a valid one, and the removal is the user's statement that no
older id is in use. Refusing the removal would leave such a table without unversioned takes for good.

**A backup that is copied to a reserved location** can lose a file to a late DELETE. Pennon cannot recall a request that the store holds, and the copy has the same ETag.
The registration is refused while the location is reserved, and afterwards if its head lacks a file. See [the late purge](late-purge.md).
