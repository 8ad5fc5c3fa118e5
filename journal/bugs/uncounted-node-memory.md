# Cache nodes exceeded their memory budget

**Found.** A model testing the system found it. Eight programs took a node to 1.5 to 3 times
`memory_bytes`, or emptied a pool.

**Cause.** These were not counted: the arrays of one-row batches, Lance's trees of a JSON value, decoded
nulls of wide types in a REST reply, the encoder's 8 MiB for each column, long keys in the check of a
Lance commit, and partly received IPC headers.

**Fix.** Small batches are joined as they arrive. JSON trees and null padding are reserved first. The
encoder shares 40 MiB among its columns. The key check samples 32 keys and reads fewer long ones at a
time. Large headers are spooled. Two stay open. Compressed rows of tens of megabytes are decoded 8 at a
time before their size is known: Lance tells no decoded size in advance, and a gate on all first batches
would queue every miss. The parsed schemas of idle tables are never evicted, because each table's index
holds its own. Neither fix was built.

**Tests.** In `cases/outages`: `small_batches_exhaust_memory`, `concurrent_json_memory`,
`null_tensor_takes_exceed_memory`, `wide_table_compaction_memory`, `long_key_check_exceeds_memory` and
`partial_header_memory`. `compressed_large_rows_exceed_memory` and `table_metadata_starves_large_pool`
are expected failures.

**Cost.** Compacted files of more than five columns have smaller pages. A Lance commit of 16,384 string
keys or more makes one more read. Neither is measured. A REST client that stalls on such a reply is
disconnected while others wait. Compaction still parses JSON without a reservation.
