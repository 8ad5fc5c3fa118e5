# Two deletes by filter waited for each other's memory and keys

Found by a model that tested the locks of deletes. On a node of 256 MiB, two deletes of 900,000 rows with ten in common both timed out. 2dfe3a81 landed both after one stall of 10 s.

**Cause.** After a lost attempt, a delete kept its key locks but released its memory, and waited for that again. The other delete held the memory while it waited for the keys.

**Fix.** A claim keeps its reservation across attempts. After a shortage the delete releases the claim before it waits for more, as every other write does.

| Rejected, on paper | Why |
|---|---|
| Release the claim whenever the memory is not free at once | The two would take turns, each with a stale version, and lose every attempt |

**Test.** The case `filtered_deletes_deadlock_on_memory`.

**Cost.** A delete holds its memory while it evaluates the changed fragments again.
