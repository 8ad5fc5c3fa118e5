# Reading large Lance transactions exceeded `memory_bytes`

**Found by:** a model testing the fix of [large-lance-transaction.md](large-lance-transaction.md), which caused it.

**Symptom:** A node of 512 MiB reached 1,148 MiB in `versions()` of a table with six transactions of 124 MiB.

**Cause:** Each request loaded its delta before it reserved memory, and held the generated manifest with no reservation
while it waited for that of the reply. A listing of a table's files loaded 16 deltas at a time.

**Fix:** The catalog answers with only the size of a delta over 1 MiB, and both callers reserve before they load it. A manifest
over 16 MiB keeps its reservation, and is sent in pieces if its reply gets none at once. The same run then reached 317 MiB.

The limit on a transaction is now 100 MiB instead of 128. After 6 million updates, plain Lance writes one of 76 MiB for `add_columns` and
one of 99 MiB for `compact_files`. A node of 256 MiB reached 256 MiB with 99 MiB, and 307 MiB with 124 MiB.

**Test:** The case `large_lance_transaction_exceeds_reader_memory`.

**Cost:** Nodes use transport version 8. A delta over 1 MiB takes two queries. On a busy machine that `versions()` took 48 s
instead of 22 s, in one run each.

**Open:** A node exceeds its budget if two copies of one transaction do not fit, as with 99 MiB on a node of 160 MiB. Only a node with
over twice its memory accepts such a transaction. The case is `lance_transaction_larger_than_pool`. A refusal would make the table unreadable there.
A fix must stream the transaction from the catalog.
The change feed and an export also receive a delta before they count it.
