# One exact conversion

## The problem

Acknowledged writes differed from their input. `pyarrow.array(values, type)` dropped unknown dict
keys and turned a string into a list of letters. Arrow's `cast` rounded integers to floats, took a
finite float to infinity, and truncated times inside a list or a struct. The check that a cast can
be undone covered only top-level temporal and decimal columns.

## Options

| Option | Result |
|---|---|
| Arrow's cast, then cast back and compare | Not built. It doubles the cost of every vector column, cannot name the field that changed, and compares the undefined values under a null struct |
| Check Python values against the cached schema, then let pyarrow convert | Not built. It is a second set of rules, and a stale schema rounds: after a column is altered from float32 to float64, the client would still round to float32 |
| Python infers the type that holds the values exactly, and one recursive function in `pennon-rows` converts | Chosen. Lists of Python floats travel as float64, twice the bytes. NumPy float32 rows do not |

A whole float converts to an integer, because pandas turns an integer column with a missing value
into floats. From 2^53 on it is refused: such a value is probably an id that pandas has rounded.

## Dictionaries with narrow keys

A pandas categorical has int8 keys, so a fetch or a merge of more than 128 values failed. New tables
get int32 keys. For existing tables:

| Option | Result |
|---|---|
| Widen the keys of a reply only when they overflow | Not built: the type of a result would depend on its rows, and every concatenation would need the same care |
| Write wide indices under the narrow type, as Lance 10 and 13 did | Not built. pylance 15 scans such a file, but its `take` of all rows fails |
| Always show int32 keys, narrow them in the encoder, and end a merge when the file is full | Chosen. It is what Lance 15's own writer does with files |

## Depth

Lance's JSON parser and printer are recursive, and 2,000 levels overflowed a stack of 2 MiB. Writes
are now checked without recursion. A Lance client's files are not checked, and refusing to read them
would stop that table's compaction. So the depth of each stored value is measured, and deep ones are
converted on a thread with a stack of that size.

## Memory

The size of an IPC message after decompression is in its header, but Arrow decompresses an LZ4
buffer to its end whatever size it declares. Such buffers are first decompressed into nothing, up to
their declared size, so LZ4 input is decompressed twice. Dictionaries, runs, views and nulls are
measured on the decoded arrays, with a limit that also bounds the time: eight levels of list views
of 1,000 elements describe 10^24 values in 64 KB.

A node with `memory_bytes` of 384 MiB that took one row from each of 600 cold tables of 1.2 MB grew
to 880 MiB, about one file for each table. Lance's cached metadata holds slices of the buffer that
it was parsed from and counts only the slices, and that buffer was the whole file. Now a file that
is read whole is not cached, other reads are copied out of their source, and a fragment's entries
weigh as much as the buffers that they keep alive. The same run, once and with the new memory budget
in place too, peaked at 358 MiB.

## What generated inputs found

The generators are in `pennon-lance/tests/lance/fuzz.rs` and `tests/test_accepted_data.py`. They ran
with 3,000,000 pairs of types, 75,000 schemas through files and merges, and 60,000 damaged streams.
No value changed.

- A fixed-size list of strings made a table whose writes Lance refused. It is now refused at creation.
- The size estimate left out the length of each struct, and was over 6 times too low for nested ones.
- From a list of odd names: pylance cannot scan a column with a backtick, and a cold fetch returned
  null for it. The first guess, that pylance's `update` had erased it, was wrong: Lance's reader
  parses the name as a path. The reader now gets another name. Arrow's C interface cuts a name at NUL.
- arrow-rs writes an invalid stream for some slices of nested run-end arrays. The server refuses it.

## Omitted struct fields

An upsert filled an omitted field of a struct with null, and so erased the values of a field that was
added after its writer was deployed.

| Option | Result |
|---|---|
| Keep the stored value, as for a column | Not built. It needs a mask for each nested field, and has no meaning in a list, whose elements have no identity |
| Refuse only if the stored value is not null | Not built. It needs the masks too, and a writer would pass its tests on new rows and fail later |
| Refuse an upsert or update whose struct type lacks a field | Chosen. It is one check of the schema. Python also refuses dicts that differ in their keys, because their common Arrow type would hide the omission |

## What a type does not say

- Only storage types were compared, so a period of days was stored as one of months. Extension names
  and parameters are now compared at every depth, and for keys.
- Iterating over a Polars series truncates nanoseconds, so a delete hit another row. Keys now take the
  path of a column.
- After a key column was altered from seconds to milliseconds, a client with the old schema deleted
  another row. A fetch of such keys is now repeated if its reply has another unit. A delete first read
  the schema, which cost a round trip and left a race. It now sends the keys with their type, and the
  node converts them. Refusing a mismatch instead was not built: the keys, converted again, would give
  a repeat of the transaction id another digest.
- pyarrow reads the `datetime` fields of a pandas timestamp, whose year is 1972 if the real one is
  out of range. The client now counts the ticks of timestamps and durations itself.
- Integers among floats travel as float64, which the server rounds to float32. A union type would let
  the server check them, but adds a kind of input for one case. A check against the client's cached
  schema still rounded after a column was narrowed. The client now names, in the field's metadata, the
  narrowest float type that holds the integers, and the server compares it with the column's.
