# Large rows never stay cached (open)

**Found by:** a model testing ffa1349, which caused it.

**Symptom:** Six rows of 10 MB on a node of 256 MiB, or three of 70 MB on 1 GiB, are loaded from the store at every take. Before, each was loaded once.

**Cause:** Not traced. By reading, a repeated read reserves four to eight times the stored bytes, which evicts the rows.

**Failed attempt:** Without the second reservation for expected reads of over 8 MiB, each take still made 12 loads. Not tried:
`release_buffers`, and that commit's changes to `collect.rs` and `row_buffer.rs`.

**Test:** The case `large_rows_never_stay_cached`, an expected failure.
