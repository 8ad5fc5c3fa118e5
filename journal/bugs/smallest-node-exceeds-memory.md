# Bulk writes take the smallest node over its memory

**Found.** A model checking histories under bulk loads and faults found it. Nodes of 128 MiB had 157 MiB of anonymous memory,
and nodes of 256 MiB a resident size of 369 MiB.

**Open.** Without faults, four clients that upsert and read 20,000 rows at a time took a node of 128 MiB to 143 MiB. Nodes of 256 and
512 MiB stayed within their budgets, so the second report is not reproduced. The cause was not traced. The executable alone
keeps about 55 MiB resident.

**What failed.** [The allocator's tighter options](small-node-under-misses.md) did not help: 143 and 153 MiB.

**Test.** `cases/outages/bulk_writes_exceed_smallest_node.py`, which is expected to fail.
