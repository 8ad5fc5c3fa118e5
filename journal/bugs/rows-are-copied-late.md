# The Python client read its input after the caller had changed it

Found by a model testing the clients.

## Symptom

A reader that reused its buffer stored the last batch's vectors in every row. A cancelled asyncio write
committed values that were assigned later. A reader was held in memory whole and blocked the event loop. A
process aborted at exit after it had cancelled writes.

## Cause

The client collected a reader with `read_all()`, and encoded the imported buffers later, on its own threads.
Releasing a NumPy buffer there takes the GIL, which aborts during the interpreter's shutdown.

## Fix

Each batch is encoded before the next is read, and no imported buffer outlives the call. A reader's stream
goes to a temporary file, not straight to the node, because a failover must send it again. asyncio copies a
reader or a table over 16 MiB on a thread, and sends nothing if it is cancelled meanwhile. Finishing that copy
after a cancellation would race with the caller's next assignment.

## Tests

The cases `reader_buffer_reuse_stores_wrong_vectors`, `reader_is_buffered`, `async_reader_blocks_event_loop`,
`cancelled_write_reads_later_values` and `exit_aborts_after_cancel`, and `tests/test_client_inputs.py`.

## Cost

A reader over 32 MiB needs its size in the temporary directory, or else in memory. The event loop copies up to
16 MiB. Unmeasured.
