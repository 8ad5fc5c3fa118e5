# The row format

**Problem.** A fetch of 10 rows of 4.3 KB has a budget of about 20 µs of CPU, most of it the send.
Earlier measurements put Lance's `take_rows` at 600 to 1,500 µs from memory. The question was whether
a leaner use of the Lance reader over byte pages could come close, or whether rows need their own format.

All figures: `cargo run --release -p pennon-lance --example measure`, one fragment of 100,000 rows
(430 MB) in memory, CPU time of all threads, on a shared 32-core EPYC VM with builds paused.

| 10 random rows | CPU |
|---|---|
| Lance reader over bytes in memory, metadata cached, to Arrow | 159 to 191 µs |
| The same with Lance's lite I/O scheduler (rejected, see `file-encoding.md`) | 125 µs |
| Row pages, gathered into a reply | 4.2 to 5.8 µs |
| Row pages, decoded to Arrow | 5.8 to 6.2 µs |
| A received reply, decoded to Arrow on the client | 2.2 to 2.4 µs |

The Lance figure is its best case: one fragment, no row id lookup, no deletions, no page cache lookup,
uncompressed text and no IPC encoding. It is still over 25 times the cost of row pages, and several
times the whole budget. Building row pages costs 34 µs a MiB from Arrow, or 240 µs a MiB with the
Lance read.

**Layout.** A row is one self-delimiting slot for each column. Two alternatives were set aside
without being built:

- A null bitmap and an offset table in a row header give constant-time access to a column, but a
  projection must rewrite the header. With slots a projection is a list of slices, and one slice if
  the columns are adjacent. Skipping a slot is one bounds check.
- `arrow-row` makes rows comparable, so it escapes variable-length values in blocks and transforms
  each float. An embedding would no longer be one copy.

The decoder works one column at a time: it splits the rows into slots, sums their sizes, and allocates
each Arrow buffer once. It validates lengths and UTF-8, because replies and disk pages are untrusted.
The encoder runs twice, first counting bytes, so that a cached buffer has no spare capacity.

**A trap.** Row pages are filled from the writer's batch but reloaded from its file, so both must
give the same values. Lance stores JSON as JSONB, which reorders keys and drops whitespace. Writes
therefore convert JSON there and back before they encode rows. A property test over random nested
schemas in formats 2.0 to 2.2 found no other difference.
