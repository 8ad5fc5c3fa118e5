# Encoding and reading Lance files

All figures: `cargo run --release -p pennon-lance --example measure`, rows of 4.3 KB (a key, 768
floats and 1.2 KB of text), CPU time of all threads, on a shared 32-core EPYC VM with builds paused.

## Encoding

**Problem.** 4,000 commits a second each encode a file of 1 to 41 rows, and compaction encodes every
row again several times. That CPU counts against the fetches of the same nodes.

| Rows | Lance writer, FSST | Lance writer, no compression | Direct pages |
|---|---|---|---|
| 1 | 361 µs | 343 µs | 6.8 µs |
| 10 | 473 µs | 449 µs | 10.2 µs |
| 41 | 2,928 µs | 517 µs | 16.8 µs |
| 200 | 5,950 µs | 765 µs | 73 µs |
| 1,000 | 10,137 µs | 1,439 µs | not used |
| 16,000 | 119 ms (0.6 GB/s) | 23 ms (3.0 GB/s) | not used |

1. **No FSST.** Lance trains a table for each page of text over a size threshold, which 41 rows pass.
   Turning it off saves 80% of the CPU from there on, and makes the files 18% larger (68.6 against
   58.1 MB), since embeddings are most of a row and do not compress. The text here is words from a
   4,096-word vocabulary. A table of mostly text would lose more, and can ask for compression in its
   field metadata.
2. **Direct pages.** The guess was that small files would then cost the 80 µs measured on Lance 14.
   They cost 450, nearly independent of size. Lance 15 hands each full-zip column to its thread pool
   three times, with no way to run inline: ten handoffs for these four columns. At 4,000 commits a
   second that is 1.8 cores. Files of up to 1 MiB with flat columns are now laid out directly, as one
   full-zip page a column, and Lance writes their metadata and footer. The price is about 200 lines
   that know a page layout. Other files take Lance's writer. A property test reads both kinds back with
   Lance's reader, and the Python tests with pylance.
3. **A direct footer.** Lance's footer converted the schema and allocated 1 MiB for every file, and the
   pages were copied twice. The parts that depend only on the schema are now encoded once, since
   concatenated protobuf messages decode as one. Lance's and prost's own symbols fell from 15 to about
   10 µs a commit in one profile; the saved allocations and copies were not measured by themselves.

## Reading

**Problem.** A miss costs 40 to 90 ms for each sequential store round trip.

Reads use Lance's own fragment reader over an in-memory table handle, so legacy files, several files
to a fragment and added or dropped columns behave as in Lance. A file of up to 2 MiB is read whole, in
one request. Footers and page tables are cached, 64 MiB for the process.

| 1 MiB extent of a 430 MB file | Lite scheduler | Standard scheduler |
|---|---|---|
| First read of the file | 7 requests, 7 round trips | 7 requests, 3 round trips |
| Metadata cached | 4 requests, 4 round trips | 4 requests, 1 round trip |
| CPU, from memory | 147 µs | 187 to 207 µs |

The lite scheduler was the first choice, because it spawns no task. That was wrong: it sent the
columns' reads one after another, which no test from memory showed. It appeared only when the
benchmark gave each read a delay. A test now fails unless the columns are read concurrently.
