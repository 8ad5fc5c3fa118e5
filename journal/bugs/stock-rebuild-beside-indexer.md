# A Lance client changes an index that has gained a segment

**Symptoms.** A client's `replace=True` or `optimize_indices()` got a conflict once the indexer had added a segment [`stock_rebuild_conflicts_with_indexer`].
If that version had expired, Lance 15 found no conflict and kept the segment beside its own, and a full-text search returned rows twice [`rebuild_keeps_expired_segment`].

**Cause.** Lance removes only the segments that it has read, and relies on the listing of versions to notice others.

| Attempt | Result |
|---|---|
| Omit the indexer's commits from the listing, and drop the unseen segments while the manifest is translated | The stored version is right. But Lance caches the segments that it has committed, also when it reloads the manifest, so the committing handle returned rows twice |
| Rename the segments in the indexer's transactions | Not built. It has the same flaw, and would show false names in `get_transactions()` |
| **Omit them, commit the right segments as a version of the node, and tell the client that it has lost the race** | Its next attempt builds on that version, so its own manifest is right |

A transaction property marks the commits that a listing may omit. A user's `create_index` and `drop_index` lack it, and still conflict.

**Still open for vector indexes** [`stock_vector_rebuild_conflicts_with_indexer`]. When two segments of a manifest overlap, Lance recomputes their coverage before it writes anything. For other
types that logs a warning, and for a vector index pylance 15 panics. So a handle that has uploaded one still sees the indexer's commits. The node could withdraw the overlapping coverage before the listing, but
it does not yet know which index the client will commit, and would damage the others.
