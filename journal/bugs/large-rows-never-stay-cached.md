# Large rows never stayed cached

**Found by:** a model testing ffa1349, which caused it.

**Symptom:** Six rows of 10 MB on a node of 256 MiB, or three of 70 MB on 1 GiB, were loaded from the store at every take. Before, each was loaded once.

**Cause:** Lance repeats a failed request three times, whatever its retry count. A request that the value limit had stopped was counted at each repeat,
so a row of 10 MB reserved the whole budget. The cache shrank to 6 MB and dropped the row. The repeat of a request that the store had failed
also counted twice, in the sum that decides a refusal; that was only read.

**Fix:** The repeat of a stopped request gets the same error and counts nothing. A request that the store fails is subtracted.

**Test:** The case `large_rows_never_stay_cached`: 48 loads before, and 6 after. With `--default-memory` there are 3.

**Cost:** None known. The reservations for dictionaries and zstd values had the same surplus, and their cases pass without it.
