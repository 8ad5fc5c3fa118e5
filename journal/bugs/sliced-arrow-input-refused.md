# Valid Arrow slices were refused

**Found.** A model testing the Python client found two refusals. No wrong value was stored.

| Input | Cause | Fix |
|---|---|---|
| A sliced `ChunkedArray` or Arrow-backed pandas series of structs | pyarrow reads no struct array with an offset as a record batch from a C stream | Each chunk is converted with `RecordBatch.from_struct_array` |
| Run-end encoded lists over an empty slice of strings | The arrow-rs import drops the bytes of an empty string array, but keeps its first offset | The import replaces each empty array with a new one |

**Limit.** Any other producer's stream of sliced structs is still refused. pyarrow can read it only as one chunked
array, which loses the schema's metadata and holds all rows twice.

**Tests.** `test_stream_of_structs_is_stored_exactly_or_refused` and `test_run_end_lists_over_an_empty_string_slice_are_stored`.
