# Stable row ids exposed the index bugs of Lance 14 and older

**Found by:** a model testing edits.

**Symptom:** pylance 14.0.3 creates a table with its defaults, indexes it, deletes three rows and compacts it. A search for 5 neighbors
returns 2, and returned 5 before Pennon assigned row ids. In 4 of 15 random histories, a bitmap, label or full-text query was wrong after
`optimize_indices()`. Those four passed when the table opted out.

**Cause:** An edit keeps a row's stable id, so an index can hold a stale entry for a live row. pylance 10, 11, 12, 13, 14.0.3 and 15 each wrote 18 histories for six
index types on local files, which the same release, 14.0.3 and 15 then read. Lance's source and its fixes 9785 and 9872 explain three faults:

| State | Wrong in | Why |
|---|---|---|
| A client of any release has [compacted deleted rows](compaction-shortens-old-lance-search.md) | Readers up to 14 | They build no mask unless the index covers a removed fragment or one with deletions |
| Two segments, and an edited row that both have | Scalar and full-text readers up to 14; vector readers up to 11 | One mask serves all segments |
| A merge has kept a stale entry | Every reader, also 15 | Full-text merges up to 14 use that one mask. Label merges up to 12 and vector merges of 10 use none |

**Fix** (`pennon-lance/src/old_lance_indexes.rs`), for every table with stable row ids:

| State | Measure |
|---|---|
| The first | Before such a compaction, the node commits a version in which the segment also covers a newly allocated, unused fragment id. The client's retry keeps it. Changing the client's own commit would not work, since its handle caches the segments that it commits |
| The second | The manifest gets the reader flag `1<<18`, which Lance 15 accepts and drops, and older releases refuse. For a vector index it gets only the fragment guard, which stops Lance 12 and older. A commit that would lock its own writer out is refused |
| The third | The commit is refused. Lance 12 and older record a merge as they do a rebuild, so both are |

A model testing this fix found a fourth state. A compaction by Lance 13 or 10 moved the coverage of a newer segment of row addresses, whose rows every reader then missed.
Lance 10 ignores the writer flag that should stop it. An edit by an old release is now refused if a segment gains more rows than it can have (`old_lance_compaction_breaks_newer_btree`).
After its own `restore()`, a session of Lance 10 also used such a segment, and read its addresses as row ids. The first fix checked the `writer_version`, which a rollback copies from its target.
The field that locates the transaction shows Lance 13 and older, so their rollbacks are all refused there (`old_lance_rollback_loads_newer_index`).

A table that Lance 14 creates or overwrites through the namespace still gets the opt-out, and so none of these limits.

| Rejected | Why |
|---|---|
| Not converting a table whose last writer is old | That does not tell which release will read next, and Lance 15 and the indexer produce the first two states too |
| Refusing all index maintenance by old releases | Append-only tables, and vector indexes under 13 and 14, are correct |
| Failing only the query | A request does not name the client's release, and a higher index version would hide the segment from Lance 15 too |

**Tests:** The cases `created_table_exposes_old_lance_index_bugs`, `registered_table_exposes_old_lance_index_bugs` and `old_lance_finds_stale_index_entries`.

**Cost:** Lance 14 cannot open most versions of an edited table whose full-text index the indexer maintains, even for a scan. A fragment whose update versions
are not in memory counts as edited. Releases before Lance 10 were not measured, and get its rules.
