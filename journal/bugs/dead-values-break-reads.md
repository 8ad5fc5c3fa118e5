# Deleted rows and replaced values broke reads of live rows

**Found.** A model testing the clients found it. After a column became non-nullable, a field of a list
or struct was cast or added, or a row with an overlong key was deleted, fetches and writes of live rows
failed for good, while Lance scanned them.

**Cause.** A page holds all physical rows of its files, and serves every version. It was decoded under
the rules of the current schema, which deleted rows, their placeholders in later files, and replaced
values need not meet.

**Fix.** The reader's schema is nullable at every depth. A list whose fields are in several files is
read one file at a time and merged in `split_lists.rs`, which tolerates placeholders of another length.
Key runs leave out values that cannot be keys. Applying a version's deletions would break the older
versions that share the page. Bisecting a failed read would cost several reads for each deleted row.
Neither was built.

**Tests.** `not_null_after_backfill_breaks_fetches`, `nested_cast_after_delete_breaks_fetches`,
`deleted_null_struct_breaks_reads` and `deleted_long_key_breaks_key_index` in `cases/loss`, and
`test_stored_rows.py` for other nestings. In format 2.0, pylance 15 itself cannot scan a list after the
cast of one of its fields, so that is untested.

**Cost.** A fragment with a split list is copied once more when it is loaded. Not measured.
