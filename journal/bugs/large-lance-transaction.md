# A Lance transaction of over 20 MiB was refused

**Found by:** a model testing Lance clients.

**Symptom:** After `merge_insert` had updated 6 million rows in random order, `add_columns` and `compact_files` of pylance 15
always failed on that table. Nothing was lost.

**Cause:** Their transactions list fragments with their row ids and lineage. Lance copies a transaction into the manifest only up to
20 MiB, and Pennon read no transaction file.

**Fix:** The translation reads that file, as a registration does, and the gateway stores a large one also if it is a single PUT.
The delta keeps it whole. Removing the row ids was rejected: after a lost reply Lance compares the stored transaction with
its own, and would take its commit for another writer's.

Lance 14 and older are still refused, because the check for their barrier reads only the manifest.

**Tests:** The case `large_lance_transaction_is_refused`.

**Cost:** Such a commit adds up to 100 MiB (at first 128 MiB) to the catalog's log, and to the generated manifest of its version.
With five of 124 MiB, a model testing the fix measured a peak of 1.7 GB on the voters, and another table waited for 2.1 s.
Six took a single voter to 1.7 and 1.9 GB in two runs. That fits the 32 GB of docs/sizing.md, of which three billion rows take 6 to 19 GB.
That page assumes no such commits in its rates and latencies. The fix also caused [a reader to exceed its memory](large-transaction-reader-memory.md).
