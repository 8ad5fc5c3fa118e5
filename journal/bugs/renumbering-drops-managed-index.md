# The indexer does not rebuild an index that a renumbering drops

**Symptom.** A model found it. A `BTREE` index was gone after a renumbering, although an indexer ran [`renumbering_drops_managed_btree`].

**Cause.** The renumbering keeps only the index's name.

**Fix.** While an indexer polls, the primary takes one segment of each such index from the version before, and commits it with no coverage and a rebuild request. So every type keeps its options.
A request with only the type and the column would have lost them.

**Cost.** Queries scan until the build ends. If that version has expired or was purged before an indexer runs, the index stays dropped and listed.
