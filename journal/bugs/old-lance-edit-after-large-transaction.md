# An edit of Lance 14 was refused after a large transaction

**Found by:** a model reading the code.

**Symptom:** After its restart, a node of 256 MiB refused a small delete for lack of memory. The previous version had a transaction of 17 MiB.

**Cause:** `inspect_edit` generated the parent's manifest, and reserved six times its size while it held it. It needs only the fragments.

**Fix:** It takes the fragments from the table's state, in one reservation.

**Tests:** The case `old_lance_edit_follows_large_transaction`.

**Cost:** None.
