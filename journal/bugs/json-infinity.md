# Compaction turned JSON infinities into null

**Found.** A model testing the clients found it. After a compaction, or an update of another column,
`json_get_float` returned null for `Infinity` and `NaN` that pylance had stored.

**Cause.** Row pages hold JSON as text, and new files are encoded from them. Lance prints a number that
is not finite as `null`.

**Fix.** `jsonb.rs` replaces those `null` tokens with `NaN`, `Infinity` or `-Infinity`, which Lance
parses back. `lance-jsonb` has no public printer that keeps them. All page keys changed, so no cached
`null` is compacted. A fetch now shows the number where a scan prints `null`. Values that were already
rewritten survive only in older versions.

**Tests.** `cases/compaction/compaction_erases_json_infinity.py`, and `test_stored_rows.py` for nested values.

**Cost.** One more pass over a JSON value that contains `null`, when it is written or loaded. Not
measured.
