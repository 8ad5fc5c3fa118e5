# A new column inherited the children of a dropped one

**Found.** A model testing the clients found it. After a list column was dropped and a new column got
its field id, fetches of later rows failed with `Internal`.

**Cause.** The list's element stayed in `dropped_fields` with the reused id as its parent.

**Fix.** Dropped children are kept only under a field that was live before the commit too. Readers
ignore a dropped field whose parent is a leaf, which repairs existing tables.

**Tests.** `cases/rows/reused_field_id_inherits_children.py`.

**Cost.** None.
