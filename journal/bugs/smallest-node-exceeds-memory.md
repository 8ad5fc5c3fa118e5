# Bulk writes took the smallest node over its memory

**Found.** A model checking histories under bulk loads and faults found it. Nodes of 128 MiB had 157 MiB of anonymous memory,
and nodes of 256 MiB a resident size of 369 MiB. The second report was not reproduced.

**Cause.** The executable keeps 50 to 58 MiB resident. Histories and resident keys took their shares of the whole budget, so they reached
30 MiB of the rest. The allocator kept 35 to 50 MiB beyond that, which the cache, at its floor, could not give up. A heap profile found 25 MB in use
in 48 MB of mimalloc's pages.

**Fix.** The steps add up. The runs are those of the case, for 40 or 50 s, on a busy machine.

| Step | Batches of each client | Peak RSS, MiB |
|---|---|---|
| Before | 7 to 9 | 149, 155 |
| Under 256 MiB, threads for four cores. Histories and keys take their shares of 64 MiB | 21 to 24 | 152 to 155 |
| Under 256 MiB, glibc's allocator, trimmed ten times a second | 24 to 26 | 141, 144 |
| Histories and keys take their shares of 32 MiB | 20 to 23 | 124, 125 |

**What failed.** mimalloc's options for collecting and reclaiming pages changed nothing. Nor did releasing each freed block of 16 KiB or more
with no cache of small blocks: 150 to 155 MiB.

**Test.** `cases/memory/bulk_writes_exceed_smallest_node.py`: 143 and 153 MiB before, and 121 and 125 MiB after.

**Cost.** A node of 128 MiB holds a quarter of the past versions and resident keys that it did. A node of under 256 MiB uses fewer cores and a slower
allocator, and every node tests one flag for each allocation. Neither is measured. Without glibc, the node keeps mimalloc.
