# Stable row ids expose the index bugs of Lance 14 (open, except for its own creates)

**Found by:** a model testing edits.

**Symptom:** pylance 14.0.3 creates a table with its defaults, indexes it, deletes three rows and compacts it. A search for 5 neighbors
returns 2, and returned 5 before Pennon assigned row ids. In 4 of 15 random histories, a bitmap, label or full-text query was wrong after
`optimize_indices()`. Those four passed when the table opted out.

**Cause:** Faults of that release, on tables with stable row ids. [The first](compaction-shortens-old-lance-search.md) also shows on local files. Lance 15 has neither.

**Fix:** A table that Lance 14 creates or overwrites through the namespace gets the opt-out in its schema, which the handle then loads.

Other tables stay exposed:

| Table | Why |
|---|---|
| Registered | The last writer's release does not tell which will write next, and tables of old releases are the ones to adopt |
| Held by an earlier release | The catalog does not record a writer's release. The changelog has the step |
| Created by Lance 13 or older, or through its URI | The handle cannot load a changed manifest, so its next commit would be refused |

Not tried: repairing the index coverage in the client's commit. The handle caches the segments that it commits, and stale entries are in the index files.
Refusing index maintenance by Lance 14 on every table with stable row ids would replace the wrong answers by errors, also for programs that now work.

**Tests:** The cases `created_table_exposes_old_lance_index_bugs`, and `registered_table_exposes_old_lance_index_bugs`, an expected failure.

**Cost:** Such a table is not compacted until its metadata is removed.
