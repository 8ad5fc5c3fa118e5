# IVF_SQ misses rows outside its trained range

**Cause.** Lance's scalar quantizer keeps the range of its training sample, and clamps other values. The ranking trusted the estimates from those codes, within the errors that it had seen
on other rows. With `dot` a clamped row is much nearer than its code. With `l2`, many rows get one code, and the limit on ranked rows cut them off.

| Option | Verdict |
|---|---|
| The indexer retrains when rows leave the range | Wrong until then, and for a Lance client's segments. The trained segment also has clamped rows, those outside the sample |
| Always read the rows that have an extreme code | Lance rounds down, so code 0 is also the lowest 1/255 of the range. That is 95% of uniform vectors of 768 dimensions, and every sparse one |
| Read those rows when a block is loaded | Reads the whole table for such data, also from the store |
| **Treat such an entry as a lower bound until a search has read its row, and then keep its clamping error in the block** | Chosen. The cost ends after one read, except for rows that were really clamped |

A bound is used only if the query can gain from that side of the range, so nonnegative sparse data with nonnegative queries pay nothing. The errors of clamped rows no longer widen the margin
for the others, nor count against the limit.

An outdated entry is never read, so it stays a candidate and costs a lookup in each search until its segment is merged.
