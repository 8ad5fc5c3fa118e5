# Python refused streams that 16d2364 accepted

Found by a model testing earlier fixes.

| Symptom | Cause | Fix |
|---|---|---|
| After an error in mid-stream, an object that gives a fresh Arrow stream each time was refused for good | It cannot be told from a wrapper of one iterator, whose remainder must not be written | It is read to its end and then opened once more. Only a stream that restarts has rows then |
| An asyncio write from a reader over `sqlite3` failed | Readers are now read on another thread. The error ends the generator, so no fallback can follow it | If the loop's thread has a thread-bound connection, the reader is read on the loop |

A model that tested both fixes found two gaps. A stream that gives a queue's next page at each opening passed for one that
restarts, so its retry lost rows (`stream_probe_discards_rows`). A retry must now also start with the same batch, which costs
a hash of that batch. A queue whose pages start with equal batches still passes (`stream_with_equal_batches_loses_rows`): the client sees what a restarted stream would give. **Open:** beside an unrelated `sqlite3`
connection, a reader that waits for the event loop blocks it (`sqlite_connection_deadlocks_async_write`), as every such reader
did in 16d2364. Nothing tells which connection a generator will use.

Other thread-bound sources are not detected (`thread_bound_reader_fails_under_asyncio`): pass `reader.read_all()`. A fixed-size list of UUIDs is read as bytes on
16d2364 too, because Lance stores no extension type for such elements.

## Tests

`test_partly_read_arrow_stream_is_written_whole_or_refused` and
`test_asyncio_reads_on_the_event_loop_only_beside_a_thread_bound_sqlite_connection`.

## Cost

Such a retry reads one more batch. In a process that has imported `sqlite3`, each asyncio write from a reader scans the
objects of the garbage collector once.
