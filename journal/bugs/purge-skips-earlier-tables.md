# A purge left the rows of an earlier table of the same name

Found by a model that tested the system.

**Symptom.** After an overwrite, or a drop and a create, a purge succeeded, and an undrop returned the erased row.

**Cause.** A purge considered one table id and one location.

**Fix.** It refuses while such a table has its files, and names the remedy. Deleting that table was rejected: it may be the only copy after a mistaken drop.
After its final deletion, its files stay in the shared objects and archive objects that other tables need, and nothing records its location. So the purge of a reused name also zeroes
the shared files whose owner is no table of the catalog, in objects below the upload floor, to which no commit can add a reference.

**Tests.** `purge_skips_overwritten_table`, which follows the remedy and restores the other table afterwards.

**Cost.** A table that is overwritten more often than its retention cannot be purged without the remedy. The first purge of a reused name scans all shared objects.
