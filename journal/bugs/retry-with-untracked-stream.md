# Retries of some Arrow streams wrote no rows, or denied a landed write

Found by a model testing the fix in `retry-with-consumed-stream.md`, which had introduced the last row.

| Stream | Symptom | Cause |
|---|---|---|
| It has a length, and reading drains it | The retry after a `Conflict` was acknowledged with no rows | A length counted as proof that a stream restarts |
| It allows no weak reference, and 256 others have failed since | The same | Its state was evicted |
| It allows no weak reference | The repeat of a landed write got `InvalidInput` | No copy was kept |

**Fix.** The three special cases are gone. Every stream of a failed call keeps its state and copy while the caller holds it.
Without a weak reference, the next write of a stream frees those that nothing else refers to. A stream that is no iterator counts as
consumed only once a call has failed, so concurrent calls may share it again.

**Tests.** The cases `sized_queue_retry_loses_rows`, `evicted_stream_state_loses_rows` and `stream_repeat_denied_after_landing`.

**Cost.** The retry of a DuckDB relation is refused unless it is wrapped in a new reader. Tables and data frames are unaffected.
