# Cache nodes exceeded their memory budget

**Found.** A model testing the system found it. Eight programs took a node to 1.5 to 3 times
`memory_bytes`, or emptied a pool.

**Cause.** These were not counted: the arrays of one-row batches, Lance's trees of a JSON value, decoded
nulls of wide types in a REST reply, the encoder's 8 MiB for each column, long keys in the check of a
Lance commit, and partly received IPC headers.

**Fix.** Small batches are joined as they arrive. JSON trees and null padding are reserved first. The
encoder shares 40 MiB among its columns. The key check samples 32 keys and reads fewer long ones at a
time. Large headers are spooled.

Compressed rows of tens of megabytes were decoded 8 at a time before their size was known. Lance tells no
decoded size in advance, and a gate on all first batches would queue every miss. But each zstd value starts with
its decoded length, so the bytes that Lance requests are searched for those, and a read that would exceed 4 MiB
a batch is repeated with fewer rows and a larger reservation. Dictionaries needed
[another fix](compressed-dictionary.md).

The parsed schemas of idle tables were never evicted. A table and its indexes now share one slot for each, whose
parsed forms are released beyond a budget. Closing idle tables instead would stop their compaction and export.

Compaction parsed JSON without a reservation. With a full cache of 512 MiB and twelve merges of a value of 900,000
elements, the peak was 518 and 519 MiB before, and 502 and 507 MiB after. That is too close for a case.

**Tests.** In `cases/outages`: `small_batches_exhaust_memory`, `concurrent_json_memory`,
`null_tensor_takes_exceed_memory`, `wide_table_compaction_memory`, `long_key_check_exceeds_memory`,
`partial_header_memory`, `compressed_large_rows_exceed_memory` and `table_metadata_starves_large_pool`. A unit test
checks the size of compaction's reservation.

**Cost.** Compacted files of more than five columns have smaller pages. A Lance commit of 16,384 string
keys or more makes one more read. Neither is measured. A REST client that stalls on such a reply is
disconnected while others wait. Each load searches its bytes once, and loads of values over 4 MiB run
with little concurrency. A fetch follows one more pointer to its schema. These are not measured either.
