# Python guessed how a stream behaves, and lost rows or deadlocked

Found by models testing earlier fixes.

## The retry of a stream that is no iterator

Such an object may restart when it is opened again, as a query does, or continue, as a queue does.

| Attempt | Failure |
|---|---|
| Open it once more after the retry: only a restarting stream has rows then | A queue has its next page (`stream_probe_discards_rows`) |
| Also require the same first batch | A queue of equal batches passes (`stream_with_equal_batches_loses_rows`). So did any queue whose page had been read whole before the write failed |

No observation separates the two, so the probes are gone: a stream that a failed call has opened is never read again.
A repeat with the same transaction id sends the copy, and any other call is refused.

## The thread of a reader under asyncio

16d2364 read on the event loop, which a slow reader stalled (`async_reader_blocks_event_loop`). On another thread, a
reader over `sqlite3` failed, and the error ends the generator, so no fallback can follow it. A scan of the garbage
collector's objects for such a connection then chose the loop for unrelated readers too, which deadlocked those that wait
for the loop (`sqlite_connection_deadlocks_async_write`).

The scan is gone, and a reader always gets a thread of its own. The default executor would deadlock readers that wait
for it. **Open, with no fix possible:** a thread-bound reader fails with its own error and writes nothing
(`thread_bound_reader_fails_under_asyncio`). A reader does not expose its source, and code that blocks on the loop's thread
stalls the loop. An immediate error with a one-line remedy, `reader.read_all()`, is the lesser harm.

Reading only the first batch on the loop stalls it as well, and deadlocks a reader that waits for it. A second attempt on
the loop's thread would take a failed generator for an empty one, and would skip the item on which a `map` failed.

A later attempt looked for the source before it runs. `gc.get_referents(reader)` is empty, since C++ holds the iterator. A profile hook on
the reading thread does get the generator's frame first, but too late to change threads: a read on the caller's thread raises "generator
already executing", and an exception from the hook ends the generator, after which the reader gave 0 of 3 rows. Moving the loop to
another thread instead would break the thread-bound objects of every other task.

The three cases need the reader on the loop's thread, the loop running while the reader blocks, and no knowledge of the reader before its first batch.
Only a signal handler that runs the loop inside the blocked call meets all three, and only on the main thread. Lending the caller's `threading.local` values to
the reading thread would pass the case, but not with `sqlite3`, and would let two threads use such objects at once. Neither was built.

## Tests

Those cases, `test_retry_never_takes_the_next_page_of_a_stream` and `test_asyncio_reader_may_wait_for_the_default_executor`.

## Cost

The retry of a query object needs `RecordBatchReader.from_stream(query)`. Each asyncio write from a reader starts a thread.
